// The application's side of a job that survives failures: joining, `revoke`, `recover` and `finish`.
//
// An epoch is the lifetime of two endpoints, the application's and the collectives'. Revoking it ends both, and
// hands their sockets to those of the next epoch (see epoch_endpoints.hpp). Endpoints of different epochs do not answer
// each other. So nothing from before a recovery can match, land or be applied after it, and
// neither the messaging layer nor the collectives need to know of epochs. ULFM's MPI_Comm_revoke and MPI_Comm_shrink
// are the model.
#pragma once

#include <atomic>

#include "job/bootstrap/join_wait.hpp"
#include "job/membership/notice_timer.hpp"
#include "job/recovery/borrower.hpp"
#include "job/recovery/epoch_endpoints.hpp"
#include "job/recovery/leaving_disk.hpp"
#include "job/recovery/monitor.hpp"
#include "job/recovery/teams.hpp"
#include "sennit/job.hpp"

namespace sennit::recovery {

/// What `Survival::join` throws if this process must begin joining anew, with other endpoints.
struct StartOver : std::exception {};
/// What it throws in a spare that will never be needed.
struct NotNeeded : std::exception {};

class Survival {
 public:
  /// Sets up this rank's failure monitor. The endpoints in `job` must already be open. If the job has more than one
  /// rank, `job.root` must hold the bootstrap server's address.
  explicit Survival(bootstrap::JobState& job);
  ~Survival();

  /// Starts the job with the others, or else replaces a member of the one that is running.
  /// It throws `StartOver` if the root's name has begun to resolve, or if the job that it found was the one before
  /// ours.
  void join(const bootstrap::JoinWait& wait);
  void revoke();
  Recovery recover(const RecoveryOptions& options);
  bool should_resize(std::optional<int> size, const OnWait& on_wait);
  void resize(std::optional<int> size, const OnWait& on_wait);
  void finish(const std::function<void()>& on_wait);
  // How a rank ends that has not called `finish`: see docs/internals/exits.md.
  /// Closes the endpoints and waits for the job to finish or fail. Returns false if it has stopped waiting, because
  /// another rank may be waiting to learn how this process ends.
  bool leave() noexcept;
  /// Leaves as a rank that has failed. The others first get the results of the calls that this one has completed.
  void abandon() noexcept;
  bool has_left_on_notice() const { return has_left_; }
  bool has_finished() { return monitor_.wait_until(&membership::Membership::finished, now()); }
  /// As `note_job_end`, once the job `has_finished`.
  [[nodiscard]] std::optional<Error> note_end();
  std::uint32_t epoch() const { return epoch_; }
  int team() const { return view_->has_teams() ? static_cast<int>(view_->roster.team_of(slot_)->number) : 0; }
  /// Null unless the job has teams.
  Teams* teams() { return teams_.get(); }
  /// As `Job::dropped_ranks`.
  std::vector<std::uint32_t> dropped_ranks() const;

 private:
  /// Waits until the monitor has a view: the job's first, from the address table, or a later one from a member.
  void find_job(const bootstrap::JoinWait& wait);
  void register_rank(const bootstrap::JoinWait& wait);
  /// For a process that the job does not start with, and that therefore has nothing to tell the bootstrap server.
  void find_job_as_spare(const bootstrap::JoinWait& wait);
  void throw_unless_needed();
  /// Obeys notice. It returns while this process still looks for its job, or hands its files on.
  void leave_as_spare();
  void follow_views(Status status = {}) noexcept;
  /// The size to which the team may grow, if the program has asked for this one.
  std::uint32_t wanted_size(std::optional<int> size) const;
  /// Returns the wait's deadline, put off by the time for which a live job has kept this rank's place open.
  Time await_admission(const bootstrap::JoinWait& wait);
  /// Throws if all the members that this candidate was referred to have exited, and no others have turned up since.
  void give_up_dead_job();
  [[noreturn]] void leave_untold();
  /// Ends all epochs before this one here, and opens its endpoints. Any thread may call it. Returns whether that was
  /// new.
  bool prepare(std::uint32_t epoch);
  /// The status with which operations fail when the epoch ends: `revoked`, with the rank that the monitor knows to have
  /// failed.
  Status revocation();
  /// The slot of the member whose session failed last in this epoch. Finding it consumes the endpoints' events.
  membership::Slot last_failed_peer();
  void discard_completions();
  std::shared_ptr<const membership::View> last_running_view();
  /// Makes this view the application's. If it throws, the application is still in the one before.
  void enter_epoch(std::shared_ptr<const membership::View> view);
  /// Lists the new epoch's ranks and makes their group, which needs memory, descriptors and a thread. If it throws, the
  /// next `recover` tries again, and still reports the recovery.
  void open_world();
  /// Waits until the members have agreed on the next epoch, or on this rank's leaving. Returns false if the deadline
  /// comes first, as `await_the_others` does.
  bool agree_on_next_epoch(const RecoveryOptions& options, Time deadline);
  std::uint32_t ranks_of_other_teams();
  /// For a rank that has left on notice: sets its exit status, and throws if its leaving has lost anything.
  void conclude_leaving();
  void wish_to_finish();
  /// What runs a collective of `Job::world`.
  std::function<void(const Collective&)> in_world(const OnWait& on_wait) const;
  /// The members of this rank's team that have these slots, in the order of their ranks.
  std::vector<membership::Member> ranks_among(const membership::SlotSet& slots) const;
  /// Sees to it that no checkpoint needs the leavers, as a collective. Returns false if the epoch ends first.
  bool secure_checkpoints(const membership::SlotSet& leavers, const OnWait& on_wait);
  /// Announces this rank's notice, and hands its copies on. It leaves once that is due, if they have arrived, or if
  /// nobody stays and they are all on disk. Returns whether a notice in the team has ended the wait for replacements.
  bool follow_notice();
  bool await_the_others(Time deadline, const std::function<void()>& on_wait);
  void log_recovery();
  /// Says in the log what a long recovery is waiting for.
  void remind();
  bool wait(const Monitor::Condition& condition, Time deadline, const std::function<void()>& on_wait);
  /// Whether the job has finished, or can no longer do so in this epoch.
  bool is_end_decided(const membership::Membership& membership) const;
  bool is_epoch_over();
  /// Whether the program has waited in the library since this question was first heard.
  bool program_waits(std::uint32_t question);
  void throw_if_broken();
  void throw_unless_member();

  bootstrap::JobState& job_;
  const membership::Slot slot_ = job_.rank;  ///< The rank that the launcher gave this process.
  /// The view of the epoch that the application is in. Null until it has joined.
  std::shared_ptr<const membership::View> view_;
  Table<membership::Member> ranks_;                    ///< The members of this rank's team in that view.
  std::shared_ptr<const collectives::Layout> layout_;  ///< That of those ranks.
  std::uint32_t epoch_ = 0;
  /// What `resize` has asked of the next recovery: a size, and whether this rank is to leave.
  std::uint32_t wanted_size_ = 0;
  bool is_leaving_ = false, has_left_ = false;
  bool takes_last_copies_ = false;  ///< Whether all ranks leave, and a checkpoint is only in memory.
  Time must_leave_by_ = kNever;     ///< When a spare that has had notice stops looking for its job.
  const bool is_restart_ = job_.record.read().has_value();  ///< Whether the rank's last process has left a record.
  std::optional<Time> found_dead_;  ///< Since when all the members that this candidate was referred to have been gone.
  /// Whether this process has found the job. Until it has, `join` uses the job's endpoints.
  std::atomic<bool> joined_ = false;
  EpochEndpoints endpoints_{job_};
  const std::unique_ptr<Teams> teams_;
  sennit::Request all_entered_;  ///< The barrier with which each epoch after the first begins.
  /// What `recover` will return. It is set from entering an epoch until `recover` has returned.
  std::optional<Recovery> unreported_;
  /// The latest epoch whose completions `recover` has taken off the queue.
  std::optional<std::uint32_t> emptied_in_;
  std::optional<Time> called_;  ///< When `recover` was first called for the recovery that is under way.
  std::optional<bootstrap::Reminder> reminder_;          ///< Set while `called_` is.
  std::optional<membership::NoticeTimer> notice_timer_;  ///< Begun at `called_`.
  std::optional<Time> entered_;       ///< When the group of all ranks was opened for the present epoch.
  std::uint32_t heard_question_ = 0;  ///< The last that `program_waits` was given.

  /// The thread that runs the membership protocol. It uses the members above.
  Monitor monitor_;
  Borrower borrower_{monitor_, job_.ledger, job_.launch.size, job_.fabric.settings().peer_timeout};
  LeavingDisk disk_{job_, monitor_};
};

}  // namespace sennit::recovery
