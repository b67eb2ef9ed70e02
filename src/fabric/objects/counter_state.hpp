#pragma once

#include "fabric/objects/domain_state.hpp"
#include "fabric/objects/ready_flag.hpp"
#include "sennit/counter.hpp"

namespace sennit::fabric {

/// The state behind a `Counter`. Use it only under the domain's lock.
class CounterState : public InDomain {
 public:
  struct Counts {
    std::uint64_t successes = 0, errors = 0;
  };

  using InDomain::InDomain;

  void count(Status status, bool concerns_team = true) {
    if (status.ok()) {
      ++successes;
    } else {
      ++errors;
      last_failure = status;
      failure_concerns_team = concerns_team;
      failure_unseen = true;
      reach.reset();
    }
    changed.raise();
  }

  /// Notes that so many more successes may come.
  void expect(std::uint64_t more) {
    if (reach) *reach += std::min(more, UINT64_MAX - *reach);
  }
  bool has_failure_for(std::uint64_t threshold) const { return failure_unseen && (!reach || threshold > *reach); }

  std::uint64_t successes = 0;
  std::uint64_t errors = 0;
  Counts at_last_read;  ///< The counts when `value`, `errors` or `wait` last returned.
  Status last_failure;
  bool failure_concerns_team = true;  ///< See `Reporter::concerns_team`.
  /// Whether a failure has been counted that neither `errors` nor `wait` has reported yet. It ends the next wait at
  /// once.
  bool failure_unseen = false;
  /// Set if the last failure is a peer's, and the job has recovered since. It is the value that the counter will have
  /// if all that was posted since then succeeds. A wait for more than that counts on an operation which has failed.
  std::optional<std::uint64_t> reach;
  bool counts_remote_accesses = false;  ///< Whether it has ever been given to a region, or to an endpoint for that.
  ReadyFlag changed;
};

/// Call, under the lock, when a counter is set to count remote accesses. It may be null.
inline void mark_as_remote(const Counter* counter) {
  if (counter == nullptr) return;
  CounterState& state = *Access::state(*counter);
  state.counts_remote_accesses = true;
  state.changed.waiters().changed();
}

}  // namespace sennit::fabric
