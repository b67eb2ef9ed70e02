// Carries the questions to lenders of disks (see checkpoint/disk/borrowed_disk.hpp), and answers those of others. It
// uses the monitors' endpoints, which spares have too, and the lenders' programs take no part.
//
// No view lists the spares. So each *enlists* with the job's first member, which tells whoever asks.
#pragma once

#include <list>
#include <map>
#include <set>

#include "base/errands.hpp"
#include "job/bootstrap/mailbox.hpp"
#include "job/membership/membership.hpp"

namespace sennit::recovery {

bool may_have_spares(const membership::View& view, std::uint32_t slots);
/// `enlisted` is the answer on the topic of spares.
std::vector<membership::Member> members_and_spares(const membership::View& view, ConstBytes enlisted);

/// It shares the monitor's mailbox, and is used under the monitor's lock.
class DiskLoans {
 public:
  enum class Topic : std::uint32_t { disk, spares, enlisting, bequest };
  /// The `errno` with which a process that has notice refuses a bequest.
  static constexpr int kGoing = ESHUTDOWN;

  /// `wake` has `run` called soon.
  DiskLoans(bootstrap::Mailbox& mailbox, const membership::Membership& membership, std::uint32_t slots,
            std::function<void()> wake);

  void take(const bootstrap::TransferResult& transfer);
  /// Returns when it must next run.
  Time run(Time now);
  /// The result is the receive of the answer, or else the send that has failed. On the topic of spares, the answer is a
  /// list of `membership::Member`.
  std::future<bootstrap::TransferResult> ask(const Address& monitor, Topic topic, ConstBytes question,
                                             std::size_t most_bytes);
  /// The named folders that others have asked about.
  const std::set<std::string>& folders() const { return folders_; }

 private:
  struct Header {
    Topic topic;
    std::uint32_t serial;
  };
  struct Owed {
    Address asker;
    Tag tag;
    std::future<bootstrap::Message> answer;
  };

  void listen();
  void answer(const Address& asker, const std::shared_ptr<bootstrap::Message>& message);
  Time enlist(Time now);

  bootstrap::Mailbox& mailbox_;
  const membership::Membership& membership_;
  const std::uint32_t slots_;
  std::uint32_t serial_ = 0;                                               ///< That of the last question from here.
  std::map<std::uint32_t, std::promise<bootstrap::TransferResult>> open_;  ///< Our questions, by their serials.
  std::list<Owed> owed_;
  std::set<std::string> folders_;
  std::map<membership::Slot, membership::Member> enlisted_;
  std::optional<membership::Member> enlisted_with_;
  std::future<bootstrap::TransferResult> enlisting_;
  Time next_enlisting_{};
  Errands errands_;
};

}  // namespace sennit::recovery
