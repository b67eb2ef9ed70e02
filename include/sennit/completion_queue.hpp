#pragma once

#include <memory>
#include <optional>
#include <span>

#include "sennit/completion.hpp"
#include "sennit/fabric.hpp"
#include "sennit/time.hpp"

namespace sennit {

namespace fabric {
class QueueState;
}

/// Where operations end, successes and failures alike. It grows as needed and never overflows.
class SENNIT_API CompletionQueue {
 public:
  explicit CompletionQueue(Domain& domain);
  CompletionQueue(CompletionQueue&&) noexcept;
  CompletionQueue& operator=(CompletionQueue&&) noexcept;
  ~CompletionQueue();

  /// Makes progress, moves completions to the front of `out`, and returns how many. Never blocks.
  std::size_t poll(std::span<Completion> out);
  /// As `poll`, but spins briefly and then sleeps until there is a completion. Returns 0 on timeout or `interrupt`.
  std::size_t wait(std::span<Completion> out, Duration timeout = kForever);
  /// Waits for one completion.
  std::optional<Completion> next(Duration timeout = kForever);
  /// Ends the waits in progress, or else the next one.
  void interrupt();

  /// A descriptor for epoll, readable while the queue is not empty. Do not read it; `poll` until that returns 0.
  int descriptor();
  /// Hands progress to the progress thread now, and not a millisecond later. Calling it before sleeping on `descriptor`
  /// is optional. Returns false if the queue is not empty.
  bool prepare_to_sleep();

 private:
  friend fabric::Access;
  std::shared_ptr<fabric::QueueState> state_;
};

}  // namespace sennit
