#pragma once

#include <map>
#include <vector>

#include "messaging/peers/peer_states.hpp"
#include "messaging/rma/closed_keys.hpp"
#include "messaging/transfer/control_messages.hpp"

namespace sennit::messaging {

/// Tells peers that their accesses have failed, and holds back the refusals that are in doubt: see `ClosedKeys`.
class Refusals {
 public:
  Refusals(PeerStates& peer_states, ControlMessages& control_messages, const ClosedKeys& closed_keys)
      : peer_states_(peer_states), control_messages_(control_messages), closed_keys_(closed_keys) {}

  void send(PeerState& peer_state, std::uint32_t request, Status status);
  /// Call when the doubt has ended.
  void send_held();
  void session_ended(PeerIndex peer) { held_.erase(peer); }

 private:
  struct Held {
    std::uint32_t request;
    Outcome outcome;
  };

  PeerStates& peer_states_;
  ControlMessages& control_messages_;
  const ClosedKeys& closed_keys_;
  std::map<PeerIndex, std::vector<Held>> held_;
};

}  // namespace sennit::messaging
