// Carries the questions to lenders of disks (see checkpoint/disk/borrowed_disk.hpp), and answers those of others. It
// uses the monitors' endpoints, which spares have too, and the lenders' programs take no part.
//
// No view lists the spares. So each *enlists* with the job's first member, which tells whoever asks.
//
// Processes tell each other of the job's folders by a *greeting*. Each spare greets the member that it enlists with,
// each process that the job admits greets an older member, and a leaver greets all machines.
#pragma once

#include <list>
#include <map>
#include <set>

#include "base/errands.hpp"
#include "job/bootstrap/mailbox.hpp"
#include "job/membership/membership.hpp"
#include "job/recovery/job_folders.hpp"

namespace sennit::recovery {

bool may_have_spares(const membership::View& view, std::uint32_t slots);
/// `enlisted` is the answer on the topic of spares.
std::vector<membership::Member> members_and_spares(const membership::View& view, ConstBytes enlisted);

/// It shares the monitor's mailbox, and is used under the monitor's lock.
class DiskLoans {
 public:
  enum class Topic : std::uint32_t { disk, spares, enlisting, greeting, bequest, heirs_disk };
  /// A greeting and its answer each begin with this. The sender's `JobFolders` follow.
  struct Greeting {
    std::uint64_t notice = 0;             ///< A `Notice`.
    Time leaving_since = kNever;          ///< When it last began to see to its disk, by its machine's clock.
    std::uint64_t has_all_folders = 1;    ///< Whether all of the greeter's have fitted into its question.
    std::uint64_t are_folders_named = 0;  ///< As `JobFolders::are_named`.
  };
  /// The `errno` with which a process that has notice refuses the last two topics.
  static constexpr int kGoing = ESHUTDOWN;

  /// `wake` has `run` called soon.
  DiskLoans(bootstrap::Mailbox& mailbox, const membership::Membership& membership, std::uint32_t slots,
            const checkpoint::Ledger& ledger, std::function<void()> wake);

  void take(const bootstrap::TransferResult& transfer);
  /// Returns when it must next run.
  Time run(Time now);
  /// The result is the receive of the answer, or else the send that has failed. On the topic of spares, the answer is a
  /// list of `membership::Member`.
  std::future<bootstrap::TransferResult> ask(const Address& monitor, Topic topic, ConstBytes question,
                                             std::size_t most_bytes);
  /// Asks on the topic of a greeting. The folders in the answer are taken in by themselves.
  std::future<bootstrap::TransferResult> greet(const Address& monitor, std::size_t most_bytes = kUsualGreetingBytes);
  JobFolders& folders() { return folders_; }
  /// Returns the `Greeting::leaving_since` that it gives from now on.
  Time begin_leaving() { return leaving_since_ = now(); }
  void end_leaving() { leaving_since_ = kNever; }
  /// When this process last saw another member become the first, or `kNever`.
  Time first_member_changed() const { return first_member_changed_; }

  static constexpr std::size_t kUsualGreetingBytes = 16 << 10;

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
  bootstrap::Message greeting(std::size_t most_bytes) const;
  void hear(const Address& sender, ConstBytes greeting);
  void follow_view(Time now);
  Time enlist(Time now);

  bootstrap::Mailbox& mailbox_;
  const membership::Membership& membership_;
  const std::uint32_t slots_;
  std::uint32_t serial_ = 0;                                               ///< That of the last question from here.
  std::map<std::uint32_t, std::promise<bootstrap::TransferResult>> open_;  ///< Our questions, by their serials.
  std::list<Owed> owed_;
  std::set<std::uint32_t> greetings_;  ///< The serials of those of `open_` that are greetings.
  JobFolders folders_;
  Time leaving_since_ = kNever, first_member_changed_ = kNever;
  std::optional<membership::Member> first_member_;
  bool was_member_ = false;
  std::map<membership::Slot, membership::Member> enlisted_;
  std::optional<membership::Member> enlisted_with_;
  std::future<bootstrap::TransferResult> enlisting_;
  Time next_enlisting_{};
  Errands errands_;
};

}  // namespace sennit::recovery
