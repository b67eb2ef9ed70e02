// A forked child inherits the library's objects but not their threads, and shares their sockets and rings with its
// parent. In C++ it simply leaves them alone. Python would destroy them as the child exits, and so end the parent's
// sessions.
#pragma once

#include <pthread.h>

#include <utility>

#include "sennit/status.hpp"

namespace sennit::python {

/// How many forks lie between the process that first asked and this one. Unlike `getpid`, it costs no system call.
inline int fork_depth() {
  static int depth = 0;
  [[maybe_unused]] static const int registered = pthread_atfork(nullptr, nullptr, [] { ++depth; });
  return depth;
}

/// Owns an object that only the process that made it may use or destroy.
template <class T>
class ProcessBound {
 public:
  template <class... Arguments>
  explicit ProcessBound(Arguments&&... arguments) : object_(new T(std::forward<Arguments>(arguments)...)) {}
  ProcessBound(const ProcessBound&) = delete;
  ~ProcessBound() {
    if (!inherited()) delete object_;
  }

  bool inherited() const { return fork_depth() != made_at_depth_; }
  T* operator->() const {
    if (inherited()) throw Error(Errc::closed, "a forked child cannot use its parent's endpoint");
    return object_;
  }
  T& operator*() const { return *operator->(); }

 private:
  T* object_;
  int made_at_depth_ = fork_depth();
};

}  // namespace sennit::python
