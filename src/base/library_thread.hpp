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

/// Starts a thread of the library's own: named, and deaf to the application's signals. Throws `Error` if it cannot.
std::jthread start_library_thread(const char* name, std::function<void()> body);

}  // namespace sennit
