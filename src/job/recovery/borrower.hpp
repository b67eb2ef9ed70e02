// The application's side of `DiskLoans`: it finds the lenders, and waits for their answers.
#pragma once

#include "job/checkpoint/disk/borrowed_disk.hpp"
#include "job/recovery/monitor.hpp"

namespace sennit::recovery {

class Borrower final : public checkpoint::Lenders {
 public:
  Borrower(Monitor& monitor, std::uint32_t slots, Duration peer_timeout)
      : monitor_(monitor), slots_(slots), peer_timeout_(peer_timeout) {}

  void enter_epoch(Table<membership::Member> ranks);
  /// Spares that were started with the job hear of it only once it has begun. So while some slot has no process, this
  /// waits until the epoch is a quarter of a peer timeout old.
  std::vector<checkpoint::Lender> find(const OnWait& on_wait) override;
  /// It waits for a member until the job has lost that.
  std::optional<bootstrap::Message> ask(checkpoint::Lender& lender, ConstBytes question, std::size_t most_bytes,
                                        const OnWait& on_wait) override;

 private:
  /// The members, followed by the spares that have enlisted.
  std::vector<membership::Member> processes(const OnWait& on_wait);
  bootstrap::TransferResult ask_once(const Address& monitor, DiskLoans::Topic topic, ConstBytes question,
                                     std::size_t most_bytes, const OnWait& on_wait);
  /// Waits for a moment, or until the view or the spares have changed.
  void pause(const OnWait& on_wait);
  /// Throws if the epoch is over.
  void keep_waiting(const OnWait& on_wait);

  Monitor& monitor_;
  const std::uint32_t slots_;
  const Duration peer_timeout_;
  Table<membership::Member> ranks_;
  Time spares_due_{};
};

}  // namespace sennit::recovery
