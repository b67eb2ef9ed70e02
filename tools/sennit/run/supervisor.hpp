#pragma once

#include <csignal>
#include <functional>
#include <map>

#include "job/bootstrap/rank_record.hpp"
#include "run/process_group.hpp"
#include "sennit/time.hpp"

namespace sennit::tool {

struct FailurePolicy {
  /// For each rank.
  /// With `survive`, a killed process then costs 0.08 s and not the job (journal/costs-of-0.4.md). It is off because a
  /// program that does not expect a restart would only fail again. Turn it on for one that calls `recover` or
  /// `refresh`. See journal/recovery.md.
  int restarts = 0;
  /// Never end the others because one has failed.
  /// It lets a job shrink and go on; no gain in speed was measured. It is off because other jobs would hold their
  /// machines for nothing. Turn it on for one that can do without a rank. See journal/recovery.md.
  bool keep_going = false;
  /// What the others get after a failure: more than the 10 s in which the library tells them of it.
  double grace_seconds = 15;
  /// The signal that tells the ranks to leave their job, or 0 if none does. It ends nothing.
  int notice_signal = 0;
  bool has_other_machines = false;
  int first_size = 0;  ///< In a job with spares, the number of ranks without which it cannot start.
  /// If there is one, it is called about so often while ranks run.
  std::function<void()> each_second{};
};

/// Watches this machine's ranks until all have ended, and passes signals on to them.
class Supervisor {
 public:
  using OnEnd = std::function<void(int rank, bool succeeded)>;

  /// Make it before starting any thread, which would take the signals instead.
  explicit Supervisor(const FailurePolicy& policy);

  /// `record` is the location of the rank's `RankRecord`.
  void start(int rank, ProcessSpec spec, std::string record);
  /// The exit status for the job: that of the first failure, else `kExitRunAgain` if a rank has ended so, else 0. It
  /// calls `on_exit` when processes have exited, and `on_end` for each rank that is not restarted.
  int wait(const std::function<void()>& on_exit, const OnEnd& on_end);
  /// Whether a rank has failed, been ended or had notice, also if it was restarted.
  bool saw_failure() const { return saw_failure_; }
  /// Waits, unless a signal comes. After one that has stopped the job, it waits for less.
  void linger(Duration time);
  /// Gives the processes that the ranks have left behind, such as filters of their output, a moment to finish.
  void await_descendants();

 private:
  struct Running {
    int rank;
    ProcessSpec spec;
    std::string record_location;
    int restarts = 0;
    /// Whether it had left the job by the time of the first failure, which may therefore be its doing.
    bool may_be_cause = false;
    std::uint8_t pulse = 0;
    int looks_at_same_pulse = 0;  ///< They are counted in place of time, since the launcher may have been paused too.

    /// Call once in each look. It sees through scripts, debuggers and freezers, which `waitid` does not.
    bool has_lost_pulse();
    bootstrap::RankRecord record() const { return bootstrap::RankRecord(record_location); }
  };

  void launch(Running running);
  bool try_to_restart(const Running& running);
  /// Returns whether the rank was restarted.
  bool restart_or_end(Running running, int wait_status);
  /// Takes the statuses of the children that have exited, beginning with that of `first`.
  void reap(pid_t first, const OnEnd& on_end);
  void end_if_terminal_stops();
  void note_unfinished(const Running& ended);
  /// From now on the ranks that still run get only the grace, unless the policy or a notice spares them.
  void begin_grace();
  void note_failure(const Running& failed, int wait_status);
  /// Whether the job has spares or teams, and is running.
  bool goes_on();
  void check_grace();
  void interrupt(int signal);
  void suspend();
  void pass_notice_on();
  void stop(int signal);
  std::optional<siginfo_t> next_signal() const;

  FailurePolicy policy_;
  ProcessGroup group_;
  sigset_t signals_{};
  std::map<pid_t, Running> running_;
  Time deadline_ = kNever;
  Time halted_since_{};  ///< The first failure, or the last time after it at which the job was seen to go on.
  Time stopped_at_{};
  bool stopping_ = false, interrupted_ = false, saw_failure_ = false, has_notice_ = false;
  bool is_elastic_ = false;  ///< Whether a failed rank's job had spares or teams, and so can do without any one rank.
  bool has_start_failed_ =
      false;  ///< Whether one of the first ranks has failed for good, without ever having had a job.
  bool must_run_again_ = false;
  bool has_job_finished_ = false;  ///< Whether a rank has given that status only for the sake of its disk.
  int status_ = 0;                 ///< That of the first failure.
};

}  // namespace sennit::tool
