#pragma once

#include <map>
#include <vector>

#include "messaging/peers/peer_states.hpp"
#include "messaging/rma/closed_keys.hpp"
#include "messaging/sink.hpp"
#include "messaging/transfer/control_messages.hpp"

namespace sennit::messaging {

/// Sends the answers to peers' accesses that may have to be held back. A refusal is held while it is in doubt: see
/// `ClosedKeys`. A write with immediate data lands at once, but is confirmed only when the completion queue has room.
/// Its writer's window fills meanwhile, which stops further writes.
class Answers {
 public:
  Answers(PeerStates& peer_states, ControlMessages& control_messages, const ClosedKeys& closed_keys, const Sink& sink)
      : peer_states_(peer_states), control_messages_(control_messages), closed_keys_(closed_keys), sink_(sink) {}

  void refuse(PeerState& peer_state, std::uint32_t request, Status status);
  void confirm_write_with_data(PeerState& peer_state, std::uint32_t request);
  /// Call when a doubt has ended, or a full queue has room again.
  void send_held();
  void session_ended(PeerIndex peer);
  /// Whether the peer's ended sessions have added over a window to a queue that is still full. Waiting would not stop
  /// such a peer, since each new session brings a new window.
  bool has_evaded_window(PeerIndex peer) const {
    const auto found = abandoned_.find(peer);
    return found != abandoned_.end() && found->second > kRmaWindow;
  }

 private:
  struct Held {
    std::uint32_t request;
    Status status;
  };

  void hold(PeerState& peer_state, Held answer);

  PeerStates& peer_states_;
  ControlMessages& control_messages_;
  const ClosedKeys& closed_keys_;
  const Sink& sink_;
  std::map<PeerIndex, std::vector<Held>> held_;
  std::map<PeerIndex, std::size_t> abandoned_;  ///< The answers that were held when sessions ended.
};

}  // namespace sennit::messaging
