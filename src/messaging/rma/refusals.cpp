#include "messaging/rma/refusals.hpp"

#include <utility>

#include "base/try_allocating.hpp"

namespace sennit::messaging {

void Refusals::send(PeerState& peer_state, std::uint32_t request, Status status) {
  const Errc code = status == ClosedKeys::kInDoubt ? closed_keys_.verdict() : status.code();
  if (code != ClosedKeys::kInDoubt)
    return control_messages_.answer(peer_state, Failed{request, code, status.outcome()});
  const auto hold = [&] {
    std::vector<Held>& held = held_[peer_state.peer];
    if (held.size() == kRmaWindow) return peer_states_.abort(peer_state.peer, Errc::protocol_error);
    held.push_back({request, status.outcome()});
  };
  if (!try_allocating(hold)) peer_states_.abort(peer_state.peer, Errc::out_of_resources);
}

void Refusals::send_held() {
  for (const auto& [peer, held] : std::exchange(held_, {})) {
    PeerState* peer_state = peer_states_.get(peer);
    if (peer_state == nullptr) {
      peer_states_.abort(peer, Errc::out_of_resources);
      continue;
    }
    for (const Held& each : held) send(*peer_state, each.request, {ClosedKeys::kInDoubt, each.outcome});
    peer_states_.tidy(*peer_state);
  }
}

}  // namespace sennit::messaging
