#include "fabric/helper_thread.hpp"

#include <pthread.h>

#include <csignal>
#include <string>
#include <system_error>

#include "sennit/status.hpp"

namespace sennit::fabric {
namespace {

thread_local bool in_helper = false;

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

HelperThread::HelperThread(std::function<void()> body) try {
  const SignalsBlocked blocked;
  thread_ = std::jthread([body = std::move(body)] {
    in_helper = true;
    body();
  });
  pthread_setname_np(thread_.native_handle(), "sennit-helper");
} catch (const std::system_error& error) {
  throw Error(Errc::out_of_resources,
              "cannot start the helper thread: " + error.code().message() + " (see `ulimit -u`)");
}

bool HelperThread::is_current() { return in_helper; }

}  // namespace sennit::fabric
