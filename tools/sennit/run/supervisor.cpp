#include "run/supervisor.hpp"

#include <fmt/core.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstdio>
#include <cstring>

#include "base/clock.hpp"
#include "base/log.hpp"
#include "command.hpp"
#include "job/bootstrap/mailbox.hpp"
#include "sennit/job.hpp"

namespace sennit::tool {
namespace {

constexpr Duration kTimeToObeySignal = std::chrono::seconds(2);
constexpr Duration kLingerWhenInterrupted = std::chrono::seconds(1);
constexpr Duration kBetweenLooksAtJob = std::chrono::milliseconds(100);
constexpr int kSignalStatusBase = 128;

std::string describe(int wait_status) {
  if (WIFEXITED(wait_status)) return fmt::format("exited with status {}", WEXITSTATUS(wait_status));
  return fmt::format("was ended by signal {} ({})", WTERMSIG(wait_status), strsignal(WTERMSIG(wait_status)));
}

void say(const std::string& text) { write_to_stderr("sennit run: " + text + '\n'); }

/// The signal that has stopped this child, or any child if that is 0. It is 0 if there is none.
int stop_signal_of(pid_t child) {
  siginfo_t change{};
  waitid(child != 0 ? P_PID : P_ALL, child, &change, WSTOPPED | WNOHANG | WNOWAIT);
  return change.si_status;
}

bool is_ignored(int signal) {
  struct sigaction action{};
  return sigaction(signal, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

}  // namespace

Supervisor::Supervisor(const FailurePolicy& policy) : policy_(policy) {
  std::signal(SIGCHLD, SIG_DFL);  // If our parent left it ignored, there would be no statuses to collect.
  for (const int signal : {SIGCHLD, SIGINT, SIGTERM, SIGQUIT, SIGTSTP}) sigaddset(&signals_, signal);
  if (!is_ignored(SIGHUP)) sigaddset(&signals_, SIGHUP);  // Under nohup it stays ignored, also if a shell passes it on.
  if (policy.notice_signal != 0) sigaddset(&signals_, policy.notice_signal);
  sigset_t blocked = signals_;
  sigaddset(&blocked, SIGPIPE);  // If it were ignored instead, the ranks would inherit that.
  pthread_sigmask(SIG_BLOCK, &blocked, nullptr);
}

void Supervisor::start(int rank, ProcessSpec spec, std::string record) {
  launch({rank, std::move(spec), std::move(record)});
}

void Supervisor::launch(Running running) {
  ProcessSpec spec = running.spec;
  spec.variables.push_back(fmt::format("SENNIT_JOB_RESTARTS={}", running.restarts));
  running_.emplace(group_.start(spec), std::move(running));
}

bool Supervisor::try_to_restart(const Running& running) try {
  running.record().forget_process();
  launch(running);
  return true;
} catch (const Error& error) {
  say(fmt::format("rank {} has failed for good: {}", running.rank, error.what()));
  return false;
}

int Supervisor::wait(const std::function<void()>& on_exit, const OnEnd& on_end) {
  while (!running_.empty()) {
    const std::optional<siginfo_t> signal = next_signal();
    if (!signal) {
      stopping_ ? stop(SIGKILL) : check_grace();
    } else if (signal->si_signo == SIGCHLD) {
      on_exit();
      reap(signal->si_pid, on_end);
      end_if_terminal_stops();
    } else if (signal->si_signo == policy_.notice_signal) {
      pass_notice_on();
    } else if (signal->si_signo == SIGTSTP) {
      suspend();
    } else {
      if (signal->si_signo == SIGINT && signal->si_code == SI_KERNEL) caught_ctrl_c = 1;
      interrupt(signal->si_signo);
    }
  }
  if (status_ != 0 || !must_run_again_) return status_;
  say(fmt::format("{} (status {})",
                  has_job_finished_ ? "the job has finished, but this machine's disk must be kept"
                                    : "the job is saved but unfinished: run it again",
                  kExitRunAgain));
  return kExitRunAgain;
}

// Of several pending SIGCHLDs the kernel keeps the first, whereas `waitpid` goes by the order of the children's starts.
void Supervisor::reap(pid_t first, const OnEnd& on_end) {
  for (const pid_t wanted : {first, -1}) {
    int wait_status = 0;
    for (pid_t pid = 0; (pid = waitpid(wanted, &wait_status, WNOHANG)) > 0;) {
      const auto entry = running_.extract(pid);
      if (!entry) continue;
      group_.forget(pid);
      if (!restart_or_end(entry.mapped(), wait_status)) on_end(entry.mapped().rank, wait_status == 0);
    }
  }
}

// Nobody would ever let them go on. The signal about that stop may have merged with an earlier one.
void Supervisor::end_if_terminal_stops() {
  if (stopping_ || stop_signal_of(0) == 0) return;
  for (const auto& [pid, running] : running_) {
    const int signal = stop_signal_of(pid);
    if (signal != SIGTTIN && signal != SIGTTOU) continue;
    say("ending the ranks, since one needs the terminal, which they cannot have; give it a file or a pipe instead");
    if (status_ == 0) status_ = kSignalStatusBase + signal;
    stop(SIGTERM);
    return group_.signal(SIGCONT);
  }
}

void Supervisor::await_descendants() {
  deadline_ = now() + kTimeToObeySignal;
  if (stopping_) deadline_ = std::min(deadline_, stopped_at_ + kTimeToObeySignal);
  std::size_t left = 0;
  do {
    while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
    left = group_.size();
  } while (left != 0 && next_signal());
  if (left != 0 && !stopping_) say(fmt::format("killing {} processes that the ranks have left behind", left));
}

void Supervisor::linger(Duration time) {
  deadline_ = now() + (interrupted_ || has_notice_ ? std::min(time, kLingerWhenInterrupted) : time);
  while (next_signal().value_or(siginfo_t{}).si_signo == SIGCHLD) continue;
}

bool Supervisor::restart_or_end(Running running, int wait_status) {
  // A script around the program, or an `_exit`, may have hidden the status that the library gave it.
  if (wait_status == W_EXITCODE(kExitRunAgain, 0) || (wait_status == 0 && running.record().is_suspended()))
    return note_unfinished(running), false;
  saw_failure_ |= wait_status != 0;
  if (wait_status == 0 || stopping_) return false;
  is_elastic_ |= running.record().standing() != bootstrap::RankRecord::Standing::unknown;
  const bool may_go_on = (status_ == 0 && !must_run_again_) || policy_.keep_going || is_elastic_;
  const bool restart =
      may_go_on && !has_notice_ && !running.record().has_ended() && running.restarts++ < policy_.restarts;
  // Once one has failed the rest follow, each with a message of its own.
  if (restart || status_ == 0 || running.may_be_cause || policy_.keep_going || WIFSIGNALED(wait_status)) {
    say(fmt::format("rank {} {}{}", running.rank, describe(wait_status), restart ? "; restarting it" : ""));
  }
  if (restart && try_to_restart(running)) return true;
  has_start_failed_ |= running.rank < policy_.first_size && !running.record().read();
  if (status_ == 0 || running.may_be_cause) note_failure(running, wait_status);
  return false;
}

// A program may also choose that status itself, while its job runs. The others may then wait for it in vain.
void Supervisor::note_unfinished(const Running& ended) {
  must_run_again_ = true;
  has_job_finished_ |= ended.record().has_ended() && !ended.record().is_suspended();
  if (ended.record().has_ended()) return;
  saw_failure_ = true;
  begin_grace();
}

void Supervisor::begin_grace() {
  if (deadline_ == kNever && !policy_.keep_going && !has_notice_) deadline_ = halted_since_ = now();
}

// A rank tells its peers that it leaves, and then waits for them. So those that fail because of it can exit before it.
void Supervisor::note_failure(const Running& failed, int wait_status) {
  begin_grace();
  status_ = WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : kSignalStatusBase + WTERMSIG(wait_status);
  // An error makes a program exit or abort. Any other signal has a cause of its own.
  const bool ended_itself = WIFEXITED(wait_status) || WTERMSIG(wait_status) == SIGABRT;
  const bool may_be_bystander =
      ended_itself && !failed.may_be_cause && failed.record().was_told() && !failed.record().is_leaving();
  for (auto& [pid, other] : running_) other.may_be_cause = may_be_bystander && other.record().is_leaving();
}

bool Supervisor::Running::has_lost_pulse() {
  const std::uint8_t before = std::exchange(pulse, record().pulse());
  looks_at_same_pulse = pulse == before && pulse != 0 && !record().has_ended() ? looks_at_same_pulse + 1 : 0;
  return looks_at_same_pulse * kBetweenLooksAtJob > bootstrap::kRepeatPeriod + bootstrap::kPeerTimeout;
}

bool Supervisor::goes_on() {
  using Standing = bootstrap::RankRecord::Standing;
  bool has_members = false;
  for (auto& [pid, running] : running_) {
    const Standing standing =
        running.has_lost_pulse() || stop_signal_of(pid) != 0 ? Standing::unknown : running.record().standing();
    if (standing == Standing::halted) return false;
    // A start can be tried again only once this launcher has ended, so spares that know of no job do not keep it.
    const bool may_be_needed =
        standing == Standing::spare && policy_.has_other_machines && (!has_start_failed_ || running.record().read());
    has_members |= standing == Standing::running || may_be_needed;
  }
  return has_members;
}

void Supervisor::check_grace() {
  const Time time = now();
  deadline_ = time + kBetweenLooksAtJob;
  if (goes_on()) halted_since_ = time;
  if (time - halted_since_ <= timeout_from_seconds(policy_.grace_seconds)) return;
  say(fmt::format("ending the {} ranks that still run", running_.size()));
  if (status_ == 0) status_ = kSignalStatusBase + SIGTERM;
  stop(SIGTERM);
}

// One request to stop often comes as two signals, to the launcher and to its process group.
void Supervisor::interrupt(int signal) {
  if (status_ == 0) status_ = kSignalStatusBase + signal;
  interrupted_ = true;
  if (!stopping_) stop(signal);
}

// Only to the ranks themselves, since their children know nothing of it.
void Supervisor::pass_notice_on() {
  if (!has_notice_) say(fmt::format("passing notice on to {} ranks", running_.size()));
  has_notice_ = saw_failure_ = true;
  for (const auto& [pid, running] : running_) sigqueue(pid, policy_.notice_signal, {});
}

void Supervisor::suspend() {
  group_.signal(SIGTSTP);
  raise(SIGSTOP);
  group_.signal(SIGCONT);
}

void Supervisor::stop(int signal) {
  group_.signal(signal);
  if (!std::exchange(stopping_, true)) stopped_at_ = now();
  deadline_ = now() + kTimeToObeySignal;
}

std::optional<siginfo_t> Supervisor::next_signal() const {
  while (now() < deadline_) {
    if (policy_.each_second) policy_.each_second();
    const Duration longest = policy_.each_second ? std::chrono::seconds(1) : std::chrono::hours(1);
    const timespec timeout = to_timespec(std::clamp<Duration>(deadline_ - now(), Duration::zero(), longest));
    siginfo_t signal{};
    if (sigtimedwait(&signals_, &signal, &timeout) < 0) continue;
    // A script's background commands are told to ignore its terminal's keys. A `kill` is still meant for us.
    if (signal.si_code != SI_KERNEL || !is_ignored(signal.si_signo)) return signal;
  }
  return std::nullopt;
}

}  // namespace sennit::tool
