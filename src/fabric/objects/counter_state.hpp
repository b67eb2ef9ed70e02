#pragma once

#include "fabric/objects/domain_state.hpp"
#include "fabric/objects/ready_flag.hpp"

namespace sennit::fabric {

/// Its users hold the domain's lock.
class CounterState : public InDomain {
 public:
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
  Status last_failure;
  bool failure_unseen = false;  ///< By `errors` or `wait`. It may have come just before a wait, which must not hang.
  ReadyFlag changed;
};

}  // namespace sennit::fabric
