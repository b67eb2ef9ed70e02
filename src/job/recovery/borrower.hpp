// The application's side of `DiskLoans`: it finds the lenders, and waits for their answers.
#pragma once

#include "job/checkpoint/disk/borrowed_disk.hpp"
#include "job/recovery/monitor.hpp"

namespace sennit::recovery {

class Borrower final : public checkpoint::Lenders {
 public:
  Borrower(Monitor& monitor, std::shared_ptr<checkpoint::Ledger> ledger, std::uint32_t slots, Duration peer_timeout);
  ~Borrower() override;

  void enter_epoch();
  void check_epoch() override;
  /// While an elastic job lacks machines, this waits for them: for a peer timeout if they are needed. Otherwise it
  /// waits only for spares that were started with the job, and hear of it in the first quarter of a peer timeout.
  /// A machine with notice is waited for like one that is needed, since its tokens may be on their way to an heir.
  Found find(bool needs_absent, const OnWait& on_wait) override;
  void tell(ConstBytes question, Told& told) override;
  /// It waits for a member until the job has lost that.
  std::optional<bootstrap::Message> ask(checkpoint::Lender& lender, ConstBytes question, std::size_t most_bytes,
                                        const OnWait& on_wait) override;

 private:
  /// The members, followed by the spares that have enlisted.
  std::vector<membership::Member> processes(const OnWait& on_wait);
  Found lenders_among(std::span<const membership::Member> all);
  bool has_notice(const checkpoint::Lender& lender, const OnWait& on_wait);
  bool is_member(const Address& monitor);
  bootstrap::TransferResult ask_once(const Address& monitor, DiskLoans::Topic topic, ConstBytes question,
                                     std::size_t most_bytes, const OnWait& on_wait);
  /// Waits for a moment, or until the view or the spares have changed.
  void pause(const OnWait& on_wait);
  /// Throws if the epoch is over.
  void keep_waiting(const OnWait& on_wait);

  Monitor& monitor_;
  const std::shared_ptr<checkpoint::Ledger> ledger_;
  const std::uint32_t slots_;
  const Duration peer_timeout_;
  std::atomic<Time> spares_due_{};
};

}  // namespace sennit::recovery
