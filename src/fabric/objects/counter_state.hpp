#pragma once

#include "fabric/objects/domain_state.hpp"
#include "fabric/objects/ready_flag.hpp"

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
  ReadyFlag changed;
};

}  // namespace sennit::fabric
