// Runs a rank's part in the membership protocol, on a thread, a domain and an endpoint of its own. So failures are
// noticed and agreed on while the application computes, and its messages never meet the protocol's.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/log.hpp"
#include "job/collectives/endpoint_channel.hpp"
#include "job/membership/contacts.hpp"
#include "job/recovery/contact_points.hpp"
#include "job/recovery/disk_loans.hpp"
#include "job/recovery/hand_over.hpp"
#include "job/recovery/view_records.hpp"

namespace sennit::recovery {

class Monitor {
 public:
  struct Options {
    bootstrap::Rank slot = 0;
    std::uint32_t slots = 1;
    std::string job_name;
    TableStore* tables = nullptr;
    checkpoint::Ledger* ledger = nullptr;  ///< It gets the copies that ranks with notice hand on.
    bootstrap::RankAddress rank_address;   ///< The addresses of this rank's application and control endpoints.
    std::optional<ContactPoints::Options> contact_points;  ///< A job of one has none.
    /// Called on the monitor's thread, perhaps repeatedly, once an epoch is over for this rank.
    std::function<void(std::uint32_t epoch)> on_revoked;
    /// Called on that thread when `Membership::take_views` has some, and with an error if the monitor has broken down.
    std::function<void(Status)> on_views;
    /// Called on that thread, again and again, while `Membership::open_question` has one. Returns the answer.
    std::function<bool(std::uint32_t question)> program_waits;
  };
  /// When this rank learned of each step of the latest recovery that has ended.
  struct Milestones {
    Time revoked{}, halted{}, resumed{};
  };
  using Condition = std::function<bool(const membership::Membership&)>;

  Monitor(Fabric& fabric, Options options);
  /// Stops the thread. If the job has finished, it first lets the neighbours hear of that.
  ~Monitor();

  /// This rank's addresses, with the monitor's own port filled in.
  const bootstrap::RankAddress& rank_address() const { return options_.rank_address; }

  /// Runs `action(membership)` under the lock and returns its result. The thread then acts on whatever it has changed.
  template <class Action>
  auto with_membership(Action action) {
    const std::scoped_lock lock(mutex_);
    wake_.add(1);
    return action(membership_);
  }
  /// Returns `action(hand_over)`, run under the lock. It is not for a job of one.
  template <class Action>
  auto with_hand_over(Action action) {
    return with_membership([&](membership::Membership&) { return action(*hand_over_); });
  }
  /// The same, for `action(disk_loans)`.
  template <class Action>
  auto with_disk_loans(Action action) {
    return with_membership([&](membership::Membership&) { return action(*disk_loans_); });
  }
  /// Only for use in a `Condition`.
  bool is_handing_over() const { return hand_over_ && hand_over_->is_sending(); }
  /// Returns `question(membership)`, asked under the lock. That leaves the thread asleep.
  template <class Question>
  auto ask(Question question) {
    const std::scoped_lock lock(mutex_);
    return std::invoke(question, std::as_const(membership_));
  }
  /// Waits until the condition holds for the membership. Returns false if the deadline comes first.
  bool wait_until(const Condition& condition, Time deadline);
  /// Whether each neighbour has heard of the job's end or of this rank's, or has been given up. Only for use in a
  /// `Condition`.
  bool neighbours_know() const { return contacts_.all_told(); }
  /// Whether an earlier process of this slot has left its record of a job of this name on this machine.
  bool had_predecessor_here();
  Milestones milestones();
  void set_relays(std::vector<Address> monitors) { mailbox_.peers().set_relays(std::move(monitors)); }
  /// Begins the job with this view, and writes the rank's record. The process may die before the thread has run.
  void found(membership::View view);
  void inquire_at_root();
  ContactPoints::Root root();
  std::optional<bootstrap::Refusal> refusal();

 private:
  void run();
  /// Leaves the job, since the membership may be in any state. The others are told as of a crash.
  void break_down() noexcept;
  /// Returns whether the queue may have completions.
  bool sleep_until(Time deadline);
  /// Acts on these completions and on the time, and sends what is due. Returns when it must next run.
  Time take_turn(std::span<const Completion> completions);
  /// Logs whom this rank has accused, and notes the milestones.
  void keep_record();
  void keep_on_disk(std::uint64_t last_words);

  Options options_;
  Log log_;
  Domain domain_;
  Counter wake_{domain_};
  bootstrap::Mailbox mailbox_;
  collectives::EndpointChannel channel_{mailbox_.endpoint(), mailbox_.peers(), wake_};

  std::mutex mutex_;
  std::condition_variable changed_;
  membership::Membership membership_;
  const std::shared_ptr<ViewRecords> records_;
  Errands recorder_{"sennit-record"};  ///< It makes all changes to this process's record.
  const std::uint64_t incarnation_ = mailbox_.endpoint().incarnation();
  /// Found out before the job starts. All monitors of a machine would otherwise list the folder together, just then.
  bool has_earlier_records_ = records_->has_other_of(options_.slot);
  membership::Contacts contacts_;
  std::optional<ContactPoints> contact_points_;
  std::optional<HandOver> hand_over_;
  std::optional<DiskLoans> disk_loans_;
  std::uint32_t recorded_step_ = 0;
  Milestones milestones_, under_way_;
  bool stopping_ = false;
  std::jthread thread_;
};

}  // namespace sennit::recovery
