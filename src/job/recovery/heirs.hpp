// Finds the machines that stay, for a process that leaves on notice, and carries its questions to their disks.
#pragma once

#include <deque>

#include "job/checkpoint/disk/bequest.hpp"
#include "job/checkpoint/disk/borrowed_disk.hpp"
#include "job/recovery/monitor.hpp"

namespace sennit::recovery {

/// A process without notice on another machine. It stands for that machine's disk.
struct Heir {
  Heir(const membership::Member& its_process, bool is_a_member, std::vector<JobFolders::Entry> its_folders)
      : process(its_process), is_member(is_a_member), folders(std::move(its_folders)) {}

  const membership::Member process;
  const bool is_member;
  const std::vector<JobFolders::Entry> folders;  ///< As its greeting has listed them.
  std::atomic<bool> is_gone = false;             ///< Whether it has had notice since, or has failed.
  /// Whether it has left the latest question unanswered for a peer timeout.
  std::atomic<bool> has_stalled = false;
};

class Heirs {
 public:
  struct Leaver {
    membership::Member self;
    membership::SlotSet leavers;  ///< The members that are known to leave, whatever they answer. A spare knows none.
    Time since;                   ///< As `DiskLoans::begin_leaving` has returned it.
    std::uint32_t slots = 0;
    Duration peer_timeout{};
  };

  Heirs(Monitor& monitor, Leaver leaver) : monitor_(monitor), leaver_(std::move(leaver)) {}

  /// Greets the processes that have become known, and waits for those that answer soon: for spares only if they are
  /// needed.
  void call();
  /// The first member may have named a folder since it was greeted. The next `call` waits for its answer.
  void greet_member_again();
  /// Those that are not gone, with the members first.
  std::vector<Heir*> staying();
  /// Whether a later `call` may find more. A silent process may only be paused, and a new first member has yet to hear
  /// of the spares.
  bool may_grow() const { return !calls_.empty() || lacks_spares_; }
  /// Whether a process on another machine has notice too, and so may be handing files on.
  bool others_leave() const;
  bool has_heard_member() const { return has_heard_member_; }
  /// Whether another process of this machine stays, or began to leave later. The last to do so sees to the disk.
  bool is_relieved() const { return is_relieved_; }
  bool awaits_neighbour() const;

 private:
  struct Call {
    membership::Member process;
    bool is_member;
    std::size_t most_bytes = DiskLoans::kUsualGreetingBytes;
    Time made{};
    std::future<bootstrap::TransferResult> answer{};
  };

  bool is_neighbour(const membership::Member& process) const;
  /// Of any folder, or -1 if the job has none.
  int most_copies() const;
  void list_spares(const membership::View& view, bool asks_again);
  /// The other members, and the spares that have been listed.
  void for_each_process(const membership::View& view,
                        const std::function<void(const membership::Member&, bool is_member)>& use) const;
  /// Returns whether a process of this machine may answer soon.
  bool greet_neighbour(const membership::View& view);
  void greet_others(const membership::View& view);
  void greet(Call& call);
  /// Returns whether the call is over.
  bool take_answer(Call& call, const membership::View& view);

  Monitor& monitor_;
  const Leaver leaver_;
  std::deque<Heir> heirs_;
  std::map<Address, Heir*> by_machine_;  ///< The latest heir on each.
  std::set<Address> leaving_machines_;   ///< Those whose launcher has had notice.
  std::set<membership::Member> greeted_;
  std::list<Call> calls_;                ///< The greetings that are still unanswered.
  std::optional<Call> listing_;          ///< The open question to the first member, for its list of spares.
  std::set<membership::Member> spares_;  ///< All that it has listed, with the members of that time.
  bool lacks_spares_ = true, has_heard_member_ = false, is_relieved_ = false, has_met_leaver_ = false;
};

/// A series of questions to one heir about a checkpoint's folder. Only one thread at a time may ask them.
class Visit final : checkpoint::LenderLine {
 public:
  /// The paths are this process's. It waits for each answer for the `longest`.
  Visit(Monitor& monitor, Heir& heir, const checkpoint::Path& named, const checkpoint::Path& folder, Duration longest);

  Heir& heir() const { return heir_; }
  checkpoint::HeirsFolder& folder() { return folder_; }
  /// It is lost once the heir is gone or has stalled.
  checkpoint::BorrowedDisk disk();
  /// From now on `disk` is asked as a mere lender's, which answers even if it has notice.
  void ignore_notice() { disk_topic_ = DiskLoans::Topic::disk; }
  // Any thread may call these two.
  bool is_unanswered_for(Duration period) const { return asked_.load() <= now() - period; }
  void give_up() { is_given_up_ = true; }

 private:
  std::optional<bootstrap::Message> ask(checkpoint::Lender& lender, ConstBytes question, std::size_t most_bytes,
                                        const OnWait& on_wait) override;
  /// Returns the last answer, without its `errno`. Throws that of any, or `kGoing`, or `ETIMEDOUT` for a stall.
  bootstrap::Message ask_all(DiskLoans::Topic topic, std::span<const bootstrap::Message> questions,
                             std::size_t most_bytes);
  /// Returns the `errno`.
  int await(std::future<bootstrap::TransferResult>& result, bootstrap::Message& answer);

  Monitor& monitor_;
  Heir& heir_;
  const checkpoint::Path named_, named_there_;
  const Duration longest_;
  const OnWait never_called_;
  checkpoint::HeirsFolder folder_;
  DiskLoans::Topic disk_topic_ = DiskLoans::Topic::heirs_disk;
  std::atomic<Time> asked_ = kNever;  ///< Since when it has been waiting for an answer.
  std::atomic<bool> is_given_up_ = false;
};

}  // namespace sennit::recovery
