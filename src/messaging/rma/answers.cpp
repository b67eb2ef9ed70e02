#include "messaging/rma/answers.hpp"

#include <utility>

#include "base/try_allocating.hpp"

namespace sennit::messaging {

void Answers::refuse(PeerState& peer_state, std::uint32_t request, Status status) {
  const Errc code = status == ClosedKeys::kInDoubt ? closed_keys_.verdict() : status.code();
  if (code != ClosedKeys::kInDoubt)
    return control_messages_.answer(peer_state, Failed{request, code, status.outcome()});
  hold(peer_state, {request, status});
}

void Answers::confirm_write_with_data(PeerState& peer_state, std::uint32_t request) {
  if (sink_.completions_piled_up()) return hold(peer_state, {request, {}});
  control_messages_.answer(peer_state, Done{request});
}

void Answers::hold(PeerState& peer_state, Held answer) {
  const auto add = [&] {
    std::vector<Held>& held = held_[peer_state.peer];
    if (held.size() == kRmaWindow) return peer_states_.abort(peer_state.peer, Errc::protocol_error);
    held.push_back(answer);
  };
  if (!try_allocating(add)) peer_states_.abort(peer_state.peer, Errc::out_of_resources);
}

void Answers::session_ended(PeerIndex peer) {
  const auto held = held_.extract(peer);
  if (held && sink_.completions_piled_up())
    static_cast<void>(try_allocating([&] { abandoned_[peer] += held.mapped().size(); }));
}

void Answers::send_held() {
  if (!sink_.completions_piled_up()) abandoned_.clear();
  for (const auto& [peer, held] : std::exchange(held_, {})) {
    PeerState* peer_state = peer_states_.get(peer);
    if (peer_state == nullptr) {
      peer_states_.abort(peer, Errc::out_of_resources);
      continue;
    }
    for (const Held& each : held) {
      if (each.status.ok()) {
        confirm_write_with_data(*peer_state, each.request);
      } else {
        refuse(*peer_state, each.request, each.status);
      }
    }
    peer_states_.tidy(*peer_state);
  }
}

}  // namespace sennit::messaging
