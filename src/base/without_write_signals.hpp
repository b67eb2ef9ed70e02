#pragma once

#include <csignal>
#include <ctime>

#include "base/uncancelable.hpp"

namespace sennit {

/// While it lives, a write by this thread to a pipe without a reader, or past the limit on a file's size, only fails.
/// It would otherwise end the process, which a line of the log or a trace must never do.
class WithoutWriteSignals {
 public:
  WithoutWriteSignals() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal : kSignals) sigaddset(&signals, signal);
    pthread_sigmask(SIG_BLOCK, &signals, &old_mask_);
    sigpending(&were_pending_);
  }
  WithoutWriteSignals(const WithoutWriteSignals&) = delete;
  ~WithoutWriteSignals() {
    for (const int signal : kSignals) {
      sigset_t ours;
      sigemptyset(&ours);
      sigaddset(&ours, signal);
      constexpr timespec kAtOnce{};
      if (sigismember(&were_pending_, signal) == 0) sigtimedwait(&ours, nullptr, &kAtOnce);
    }
    pthread_sigmask(SIG_SETMASK, &old_mask_, nullptr);
  }

 private:
  static constexpr int kSignals[] = {SIGPIPE, SIGXFSZ};

  const Uncancelable uncancelable_;
  sigset_t old_mask_{}, were_pending_{};
};

}  // namespace sennit
