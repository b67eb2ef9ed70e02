// Runs an action if the process exits normally, by `exit` or by returning from `main`, while its owner still exists.
//
// It runs after all exit handlers and static destructors of the program and its libraries, which may still use the
// owner. It does not run in a forked child, nor if `exit` is called by a signal handler, which may have interrupted
// anything.
#pragma once

#include <functional>
#include <memory>

namespace sennit {

class AtExit {
 public:
  /// The action runs on a thread of its own, and the exit waits for all actions together for at most 10 s.
  explicit AtExit(std::function<void()> action);
  /// Withdraws the action, or waits for it if it has begun.
  ~AtExit();
  AtExit(const AtExit&) = delete;
  AtExit& operator=(const AtExit&) = delete;

  struct Entry;

 private:
  std::shared_ptr<Entry> entry_;
};

/// For an exit handler: runs an action as those of `AtExit` are run, on a thread and with a deadline, or not at all.
void run_while_exiting(void (*action)());

}  // namespace sennit
