#include "transport/port_checks.hpp"

#include <algorithm>

#include "base/random.hpp"

namespace sennit {

Time PortChecks::review(PeerIndex peer, const Facts& facts, Time now) {
  if (facts.trouble) calm_from_[facts.machine] = now + deadline_;
  const auto troubled = calm_from_.find(facts.machine);
  const Time calm = troubled != calm_from_.end() ? troubled->second : Time{};
  const Time since = std::max(facts.own_proof, calm);

  // A calm begins for thousands at once, so their first checks are spread over a whole period.
  const Duration period = deadline_ * 2 / 5;
  const Duration phase = Random(seed_ + static_cast<std::uint64_t>(peer)).between({}, period);
  const Time due = std::max(facts.own_proof + period, calm + phase);

  const bool has_asked = facts.asked > since;
  if (!has_asked || now < due) {
    forget(peer);
    return has_asked && facts.proof <= facts.asked ? kNever : due;
  }
  Check& check = open_[peer];
  if (check.since != since) check = {.since = since, .asked = facts.asked};
  check.overtaken = facts.proof > check.asked;
  return kNever;
}

bool PortChecks::is_urgent(PeerIndex peer, Time now) const {
  const auto found = open_.find(peer);
  return found != open_.end() && now - found->second.since >= deadline_;
}

Time PortChecks::singled_out_since(PeerIndex peer) const {
  const auto found = open_.find(peer);
  return found != open_.end() && found->second.overtaken ? found->second.since : kNever;
}

}  // namespace sennit
