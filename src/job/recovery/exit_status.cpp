#include "job/recovery/exit_status.hpp"

#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <map>

#include "base/fork.hpp"

namespace sennit::recovery {
namespace {

constexpr int kStatusBits = 0xff;  // The parent gets no others.

constinit std::atomic<pid_t> failed_process = 0;

/// Guarded by `ForksHeldOff`. It is never destroyed, since a static job adds to it during the exit.
std::multimap<pid_t, std::function<void()>>& unfinished() {
  static auto* const all = new std::multimap<pid_t, std::function<void()>>;
  return *all;
}

void judge_exit(int status, void* /*unused*/) {
  if ((status & kStatusBits) != 0) return;
  finish_earlier_jobs();
  // glibc goes on with the handlers that are left, and ends with the later status.
  if (failed_process == getpid()) std::exit(EXIT_FAILURE);
}

}  // namespace

void finish_at_exit(std::function<void()> finish) {
  (ForksHeldOff(), unfinished().emplace(getpid(), std::move(finish)));
  (void)on_exit(judge_exit, nullptr);
}

void finish_earlier_jobs() {
  while (const auto entry = (ForksHeldOff(), unfinished().extract(getpid()))) entry.mapped()();
}

void deny_success_at_exit() {
  if (failed_process.exchange(getpid()) != getpid()) (void)on_exit(judge_exit, nullptr);
}

}  // namespace sennit::recovery
