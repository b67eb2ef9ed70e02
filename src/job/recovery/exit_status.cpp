#include "job/recovery/exit_status.hpp"

#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <map>

#include "base/fork.hpp"
#include "sennit/job.hpp"

namespace sennit::recovery {
namespace {

constexpr int kStatusBits = 0xff;  // The parent gets no others.

constinit std::atomic<pid_t> failed_process = 0, suspended_process = 0;

/// Guarded by `ForksHeldOff`. It is never destroyed, since a static job adds to it during the exit.
std::multimap<pid_t, std::function<void()>>& unfinished() {
  static auto* const all = new std::multimap<pid_t, std::function<void()>>;
  return *all;
}

void judge_exit(int status, void* /*unused*/) {
  status &= kStatusBits;
  if (status == EXIT_SUCCESS) finish_earlier_jobs();
  if (status != EXIT_SUCCESS && status != kExitRunAgain) return;
  // glibc goes on with the handlers that are left, and ends with the later status.
  if (const int due = exit_status(); due != EXIT_SUCCESS && due != status) std::exit(due);
}

void judge_exit_by(std::atomic<pid_t>& mark) {
  if (mark.exchange(getpid()) != getpid()) (void)on_exit(judge_exit, nullptr);
}

}  // namespace

void finish_at_exit(std::function<void()> finish) {
  (ForksHeldOff(), unfinished().emplace(getpid(), std::move(finish)));
  (void)on_exit(judge_exit, nullptr);
}

void finish_earlier_jobs() {
  while (const auto entry = (ForksHeldOff(), unfinished().extract(getpid()))) entry.mapped()();
}

void run_again_after_exit() { judge_exit_by(suspended_process); }
void deny_success_at_exit() { judge_exit_by(failed_process); }

int exit_status() noexcept {
  if (failed_process == getpid()) return EXIT_FAILURE;
  return suspended_process == getpid() ? kExitRunAgain : EXIT_SUCCESS;
}

}  // namespace sennit::recovery
