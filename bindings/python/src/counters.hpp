// A counter tells the program of a receive's message, so reading it is a look at that receive (`Receives`).
//
// The library counts a receive as it ends, when its message may still go back or be out of turn. That count only wakes
// the counter's waiters, and is subtracted again. The program's count is made when the result is shown.
#pragma once

#include "process_bound.hpp"
#include "receives.hpp"

namespace sennit::python {

class CounterHandle {
 public:
  explicit CounterHandle(Domain& domain) : counter_(domain) {}

  Counter& in_library() const { return *counter_; }

  // `owner` is the endpoint that made the counter.
  std::uint64_t value(EndpointHandle& owner, std::uint64_t task);
  std::uint64_t errors(EndpointHandle& owner, std::uint64_t task);
  /// How many errors `errors` or `wait` have reported.
  std::uint64_t errors_seen() const { return errors_seen_; }
  /// Returns whether the value has reached the threshold in time. Throws the latest failure if there are more than
  /// `errors_before`. Unless it returns true, it counts no success.
  bool wait(EndpointHandle& owner, std::uint64_t threshold, Duration timeout, std::uint64_t errors_before,
            const CounterReader& reader);

  /// Call before a receive is posted with it.
  void expect_receives() { counts_receives_ = true; }
  /// Call when the library has ended the receive, and so has counted it.
  void note_end(Receive& receive);
  /// Call when the receive is no longer among the unseen ones that have ended.
  void forget(const Receive& receive);
  /// Counts a receive whose result the program has had.
  void count(Status status);
  /// Has the waiters look again.
  void wake();

 private:
  struct Counts {
    std::uint64_t successes = 0, errors = 0;
    bool operator==(const Counts&) const = default;
  };
  struct Reading {
    Counts library;
    Counts others;  ///< Without the surplus.
  };
  using Ended = std::map<std::uint64_t, Receive*>;  ///< By `order`.

  /// Reads at a moment when each receive that the library has counted has been through `note_end`.
  Reading read(EndpointHandle& owner);
  /// Shows as many of the receives as it can, up to `most`, unless that is fewer than `least`.
  static void show(EndpointHandle& owner, const Ended& ended, std::size_t least, std::size_t most,
                   const CounterReader& reader);

  ProcessBound<Counter> counter_;
  bool counts_receives_ = false;
  Counts surplus_;  ///< What the library has counted of receives and of `wake`.
  Counts shown_;    ///< The receives that count.
  Ended succeeded_, failed_;
  std::uint64_t other_errors_ = 0;  ///< Those that are not of receives, as of the last `read`.
  std::uint64_t errors_seen_ = 0;
  Status last_failure_;
};

/// Null for `None`.
CounterHandle* counter_handle_from(py::handle counter);

}  // namespace sennit::python
