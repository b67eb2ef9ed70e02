// Runs actions if the process exits normally, by `exit` or by returning from `main`, while their owner still exists.
//
// An exit takes the program's memory away in two steps, and the library's threads run on through both. The locals of
// `main` go when it returns, and the exit handlers then use that stack. All else may have gone once the exit handlers
// and static destructors of the program and its libraries have run; until then they may still use the owner. Every
// owner is told of each step before any of them lingers.
//
// The library defines `exit`, which takes the first step and then calls the C library's.
//
// Nothing runs in a forked child, nor if `exit` is called by a signal handler, which may have interrupted anything.
// Such an exit shows only in `exit_has_begun`.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "base/memory_range.hpp"

namespace sennit {

class AtExit {
 public:
  /// They run on a thread of their own. At each step the exit waits for all owners together for at most 10 s.
  struct Actions {
    /// Stops using the program's memory at these addresses. At the first step there may be none.
    std::function<void(AddressRange gone)> disown{};
    /// Ends in good order, which may take time.
    std::function<void()> close{};
  };

  explicit AtExit(Actions actions);
  /// Withdraws the actions, or waits for one that has begun.
  ~AtExit();
  AtExit(const AtExit&) = delete;
  AtExit& operator=(const AtExit&) = delete;

  struct Entry;

 private:
  std::shared_ptr<Entry> entry_;
};

/// Set at the first step, before any owner is told.
inline constinit std::atomic<bool> exit_has_begun = false;

/// Makes the first step precede every exit handler if this thread calls `exit`. It is quick when repeated.
void watch_this_thread_for_exit();
/// Makes the first step precede the handlers and static objects that exist by now, whichever thread calls `exit`.
void watch_all_threads_for_exit();

/// For an exit handler: runs an action as those of `AtExit` are run, on a thread and with a deadline, or not at all.
void run_while_exiting(const std::function<void()>& action);

/// Takes the second step early, if an exit has begun: for another copy of the library, which is about to linger.
void disown_if_exiting();

}  // namespace sennit
