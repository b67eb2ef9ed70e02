#pragma once

#include <csignal>
#include <functional>
#include <thread>

namespace sennit {

/// Blocks all signals in this thread while it exists. A thread that is started meanwhile inherits that mask for good.
class SignalsBlocked {
 public:
  SignalsBlocked() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before_);
  }
  ~SignalsBlocked() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

/// How a library thread is scheduled if its creator has a real-time policy. With the creator's cores and priority, it
/// would never run while the creator computes.
enum class BesideRealTime : bool {
  ordinary,  ///< Under the ordinary policy, on any core. It gets an idle core, or the share that the kernel reserves.
  /// One priority above its creator if that is allowed, or else as `ordinary`. Only for a thread that never spins.
  preempt,
};

/// Starts a thread of the library's own: named, and deaf to the application's signals. Throws `Error` if it cannot.
std::jthread start_library_thread(const char* name, std::function<void()> body,
                                  BesideRealTime scheduling = BesideRealTime::ordinary);
/// Whether this thread was started so.
bool is_library_thread();

}  // namespace sennit
