#include "run/supervisor.hpp"

#include <fmt/core.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstdio>
#include <cstring>

#include "base/clock.hpp"
#include "base/log.hpp"
#include "sennit/status.hpp"

namespace sennit::tool {
namespace {

constexpr Duration kTimeToObeySignal = std::chrono::seconds(2);
constexpr Duration kLingerWhenInterrupted = std::chrono::seconds(1);
constexpr int kSignalStatusBase = 128;

std::string describe(int wait_status) {
  if (WIFEXITED(wait_status)) return fmt::format("exited with status {}", WEXITSTATUS(wait_status));
  return fmt::format("was ended by signal {} ({})", WTERMSIG(wait_status), strsignal(WTERMSIG(wait_status)));
}

void say(const std::string& text) { write_to_stderr("sennit run: " + text + '\n'); }

}  // namespace

Supervisor::Supervisor(const FailurePolicy& policy) : policy_(policy) {
  std::signal(SIGCHLD, SIG_DFL);  // If our parent left it ignored, there would be no statuses to collect.
  for (const int signal : {SIGCHLD, SIGINT, SIGTERM, SIGQUIT, SIGTSTP}) sigaddset(&signals_, signal);
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) {  // Under nohup it stays ignored.
    std::signal(SIGHUP, SIG_DFL);
    sigaddset(&signals_, SIGHUP);
  }
  if (policy.notice_signal != 0) sigaddset(&signals_, policy.notice_signal);
  sigset_t blocked = signals_;
  sigaddset(&blocked, SIGPIPE);  // If it were ignored instead, the ranks would inherit that.
  pthread_sigmask(SIG_BLOCK, &blocked, nullptr);
}

void Supervisor::start(int rank, ProcessSpec spec, std::function<bool()> may_restart) {
  launch({rank, std::move(spec), std::move(may_restart)});
}

void Supervisor::launch(Running running) {
  ProcessSpec spec = running.spec;
  spec.variables.push_back(fmt::format("SENNIT_JOB_RESTARTS={}", running.restarts));
  running_.emplace(group_.start(spec), std::move(running));
}

bool Supervisor::try_to_restart(const Running& running) try {
  launch(running);
  return true;
} catch (const Error& error) {
  say(fmt::format("rank {} has failed for good: {}", running.rank, error.what()));
  return false;
}

int Supervisor::wait(const std::function<void()>& on_exit, const OnEnd& on_end) {
  while (!running_.empty()) {
    const std::optional<int> signal = next_signal();
    if (!signal) {
      if (!stopping_) say(fmt::format("ending the {} ranks that still run", running_.size()));
      stop(SIGTERM);
    } else if (*signal == SIGCHLD) {
      on_exit();
      int wait_status = 0;
      for (pid_t pid = 0; (pid = waitpid(-1, &wait_status, WNOHANG)) > 0;) {
        const auto entry = running_.extract(pid);
        if (!entry) continue;
        group_.forget(pid);
        if (!restart_or_end(entry.mapped(), wait_status)) on_end(entry.mapped().rank, wait_status == 0);
      }
    } else if (*signal == policy_.notice_signal) {
      pass_notice_on();
    } else if (*signal == SIGTSTP) {
      suspend();
    } else {
      if (status_ == 0) status_ = kSignalStatusBase + *signal;
      interrupted_ = true;
      stop(*signal);
    }
  }
  return status_;
}

void Supervisor::linger(Duration time) {
  deadline_ = now() + (interrupted_ || has_notice_ ? std::min(time, kLingerWhenInterrupted) : time);
  while (next_signal() == SIGCHLD) continue;
}

bool Supervisor::restart_or_end(Running running, int wait_status) {
  saw_failure_ |= wait_status != 0;
  if (wait_status == 0 || stopping_) return false;
  const bool restart = (status_ == 0 || policy_.keep_going) && !has_notice_ && running.may_restart() &&
                       running.restarts++ < policy_.restarts;
  // Once one has failed the rest follow, each with a message of its own.
  if (status_ == 0 || policy_.keep_going || WIFSIGNALED(wait_status)) {
    say(fmt::format("rank {} {}{}", running.rank, describe(wait_status), restart ? "; restarting it" : ""));
  }
  if (restart && try_to_restart(running)) return true;
  if (status_ != 0) return false;
  status_ = WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : kSignalStatusBase + WTERMSIG(wait_status);
  if (!policy_.keep_going && !has_notice_)
    deadline_ = deadline_after(now(), timeout_from_seconds(policy_.grace_seconds));
  return false;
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
  group_.signal(stopping_ ? SIGKILL : signal);
  stopping_ = true;
  deadline_ = now() + kTimeToObeySignal;
}

std::optional<int> Supervisor::next_signal() const {
  while (now() < deadline_) {
    const timespec timeout =
        to_timespec(std::clamp<Duration>(deadline_ - now(), Duration::zero(), std::chrono::hours(1)));
    if (const int signal = sigtimedwait(&signals_, nullptr, &timeout); signal > 0) return signal;
  }
  return std::nullopt;
}

}  // namespace sennit::tool
