#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "sennit/fabric.hpp"
#include "sennit/status.hpp"
#include "sennit/time.hpp"

namespace sennit {

namespace fabric {
class CounterState;
}

/// Counts operations that ended, or remote accesses. It must stay in place while anything points at it.
class SENNIT_API Counter {
 public:
  explicit Counter(Domain& domain);
  Counter(Counter&&) noexcept;
  Counter& operator=(Counter&&) noexcept;
  ~Counter();

  /// How many successes have been counted. It makes progress first, as `errors` does.
  std::uint64_t value();
  std::uint64_t errors();
  void add(std::uint64_t successes, std::uint64_t errors = 0);
  void set_value(std::uint64_t successes);
  void set_errors(std::uint64_t errors);

  /// Waits until `value() >= threshold`. Returns `timed_out`, or the failure of an operation that was counted
  /// meanwhile, or earlier and not yet seen by `errors` or `wait`. Errors changed by hand show as `canceled`. In a job
  /// that survives, a counter of remote accesses counts one error when an epoch is revoked, and until `Job::recover`
  /// every wait on it that would block returns `revoked`. A failure from before a recovery ends a wait only if the
  /// operations posted since then cannot reach its threshold, and `set_value` forgets it.
  Status wait(std::uint64_t threshold, Duration timeout = kForever);
  /// Returns how many errors have been counted, and the latest, without marking any as seen. A caller that waits in
  /// slices learns from it of a failure that another has seen between two of them.
  std::pair<std::uint64_t, Status> failures() const;
  /// Says that the caller knows of so many of the errors, as from a queue. If those are all, they end no later `wait`.
  /// Returns `count`, or the number of errors if that is lower.
  std::uint64_t mark_errors_seen(std::uint64_t count);
  /// A descriptor for epoll, readable from a change of the counts until the next `value`, `errors` or `wait`. If that
  /// reads only the other count, it stays readable until the next but one, so both can be read before sleeping.
  int descriptor();

 private:
  friend fabric::Access;
  std::shared_ptr<fabric::CounterState> state_;
};

}  // namespace sennit
