#include "base/at_exit.hpp"

#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <future>
#include <vector>

#include "base/fork.hpp"
#include "base/library_thread.hpp"

namespace sennit {

struct AtExit::Entry {
  std::function<void()> action;  ///< Empty once it has been withdrawn.
  std::mutex running{};
  const OwningProcess owner{};
};

namespace {

using Entries = std::vector<std::shared_ptr<AtExit::Entry>>;

constexpr std::chrono::seconds kLongestWait{10};

/// The process that last added an entry, or 0 while there is none.
constinit std::atomic<pid_t> process_with_entries = 0;

/// Guarded by `ForksHeldOff`. It is never destroyed, since it is read after the static destructors.
Entries& entries() {
  static auto* const all = new Entries;
  return *all;
}

/// A handler runs with its own signal blocked, unless it has asked otherwise.
bool in_signal_handler() {
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  for (int number = 1; number < NSIG; ++number) {
    struct sigaction action{};
    if (sigismember(&blocked, number) != 1 || sigaction(number, nullptr, &action) != 0) continue;
    if (action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN) return true;
  }
  return false;
}

void run_actions() {
  const Entries all = (ForksHeldOff(), entries());
  for (const auto& entry : all) {
    if (entry->owner.inherited()) continue;
    const std::scoped_lock running(entry->running);
    if (entry->action) entry->action();
  }
}

void run_at_exit(int /*status*/, void* /*unused*/) {
  if (process_with_entries == getpid()) run_while_exiting(run_actions);
}

// A finalizer follows all of the program's handlers, but another library's static objects may be destroyed after it.
// A handler that it registers follows those too. Not one from `atexit`, which runs as its own library is finalized.
[[gnu::destructor]] void register_last_handler() {
  if (process_with_entries == getpid()) (void)on_exit(run_at_exit, nullptr);
}

}  // namespace

void run_while_exiting(void (*action)()) try {
  if (in_signal_handler()) return;
  const auto task = std::make_shared<std::packaged_task<void()>>(action);
  const std::future<void> done = task->get_future();
  std::jthread thread = start_library_thread("sennit-exit", [task] { (*task)(); });
  if (done.wait_for(kLongestWait) == std::future_status::timeout) thread.detach();
} catch (const std::exception&) {
  return;  // The exit is then as abrupt as a crash.
}

AtExit::AtExit(std::function<void()> action) : entry_(new Entry{std::move(action)}) {
  const ForksHeldOff held_off;
  entries().push_back(entry_);
  process_with_entries = getpid();
}

AtExit::~AtExit() {
  const std::scoped_lock running(entry_->running);
  entry_->action = nullptr;
  const ForksHeldOff held_off;
  std::erase(entries(), entry_);
  if (entries().empty()) process_with_entries = 0;
}

}  // namespace sennit
