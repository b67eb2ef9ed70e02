#include "base/library_thread.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <csignal>
#include <system_error>

#include "sennit/status.hpp"

namespace sennit {
namespace {

// A new thread inherits its maker's mask, so this leaves no moment at which a signal could reach it.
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

}  // namespace

std::jthread start_library_thread(const char* name, std::function<void()> body) try {
  const SignalsBlocked blocked;
  std::jthread thread(std::move(body));
  pthread_setname_np(thread.native_handle(), name);
  return thread;
} catch (const std::system_error& error) {
  throw Error(Errc::out_of_resources,
              fmt::format("cannot start the thread {}: {} (see `ulimit -u`)", name, error.code().message()));
}

}  // namespace sennit
