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

  void count(Status status) {
    if (status.ok()) {
      ++successes;
    } else {
      ++errors;
      last_failure = status;
      failure_unseen = true;
      failure_recovered_from = false;
    }
    changed.raise();
  }

  std::uint64_t successes = 0;
  std::uint64_t errors = 0;
  Counts at_last_read;  ///< The counts when `value`, `errors` or `wait` last returned.
  Status last_failure;
  /// Whether a failure has been counted that neither `errors` nor `wait` has reported yet. It ends the next wait at
  /// once.
  bool failure_unseen = false;
  /// Whether the last failure is a peer's, and the job has recovered since. A wait whose threshold includes the old
  /// operations must still end, so it counts as seen only once the program sets the value anew.
  bool failure_recovered_from = false;
  bool counts_remote_accesses = false;  ///< Whether it has ever been given to a region, or to an endpoint for that.
  ReadyFlag changed;
};

/// Call, under the lock, when a counter is set to count remote accesses. It may be null.
inline void mark_as_remote(const Counter* counter) {
  if (counter != nullptr) Access::state(*counter)->counts_remote_accesses = true;
}

}  // namespace sennit::fabric
