#pragma once

#include <csignal>
#include <functional>
#include <thread>

namespace sennit {

/// A new thread inherits its maker's mask, so no signal can ever reach one that is started while this exists.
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

/// A thread inherits its creator's cores and priority. Under a real-time policy it would then never run while its
/// creator computes, so it is scheduled in one of these ways instead.
enum class BesideRealTime : bool {
  ordinary,  ///< Under the ordinary policy, on any core. It gets an idle core, or the share that the kernel reserves.
  preempt,   ///< One priority higher if that is allowed, or else as above. Only for a thread that never spins.
};

/// Starts a thread of the library's own: named, and deaf to the application's signals. Throws `Error` if it cannot.
std::jthread start_library_thread(const char* name, std::function<void()> body,
                                  BesideRealTime scheduling = BesideRealTime::ordinary);

}  // namespace sennit
