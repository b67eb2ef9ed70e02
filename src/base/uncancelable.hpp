// No call into the library is a cancellation point: `pthread_cancel` would unwind a thread that holds a domain's lock
// or leads its waiters, and through destructors. Forbidding that takes two atomic instructions, which is too much for
// every call. So it is forbidden in set-up, in teardown, and around each system call that is a cancellation point and
// that an application's thread can reach otherwise. The commonest of those are made through `syscall`, which is none.
#pragma once

#include <pthread.h>

namespace sennit {

/// While one of these exists, a request to cancel this thread stays pending. It leaves `errno` alone.
class Uncancelable {
 public:
  Uncancelable() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  ~Uncancelable() { pthread_setcancelstate(before_, &before_); }
  Uncancelable(const Uncancelable&) = delete;
  Uncancelable& operator=(const Uncancelable&) = delete;

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace sennit
