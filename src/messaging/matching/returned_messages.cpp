#include "messaging/matching/returned_messages.hpp"

#include "base/try_allocating.hpp"
#include "messaging/backpressure/receiver_backpressure.hpp"

namespace sennit::messaging {

Status ReturnedMessages::put_back(PeerIndex from, const Completion& received, ConstBytes bytes) {
  if (completions_.closing()) return Errc::closed;
  const bool whole = received.operation == Operation::receive && received.status.ok() && bytes.size() == received.size;
  if (!whole || received.untagged || !receives_.has_issued(received.claim) || messages_.contains(received.claim)) {
    return Errc::invalid_argument;
  }
  if (is_fenced(from, received.claim)) return Errc::peer_restarted;

  const MessageHeader header{.envelope = {received.tag, from},
                             .size = bytes.size(),
                             .data = received.data,
                             .has_data = received.has_data,
                             .place = received.claim};
  Messages::iterator entry;
  PeerState* peer_state = peer_states_.get(from);
  if (peer_state == nullptr) return Errc::out_of_resources;
  const bool kept = try_allocating(
      [&] { entry = messages_.emplace(received.claim, Message{header, {bytes.begin(), bytes.end()}}).first; });
  if (kept) offer(*peer_state, entry);
  peer_states_.tidy(*peer_state);
  return kept ? Errc::ok : Errc::out_of_resources;
}

bool ReturnedMessages::is_claimed(Claim claim) const {
  const auto entry = messages_.find(claim);
  return entry != messages_.end() && entry->second.claimed;
}

void ReturnedMessages::give_claimed(Receive& receive, Claim claim) {
  const auto entry = messages_.find(claim);
  const Envelope envelope = entry->second.header.envelope;
  receive.pattern = Pattern::of(envelope, {});
  if (!is_fenced(envelope.peer, claim)) return void(give(receive, entry));
  messages_.erase(entry);
  receives_.fail(receive, Errc::peer_restarted);
}

void ReturnedMessages::fence(PeerIndex peer) {
  if (!try_allocating([&] { fences_[peer] = receives_.next_claim(); })) fence_for_all_ = receives_.next_claim();
  std::erase_if(messages_, [this](const auto& entry) {
    return !entry.second.claimed && is_fenced(entry.second.header.envelope.peer, entry.first);
  });
}

void ReturnedMessages::session_failed(PeerIndex peer, Errc reason) {
  const Failure failure{receives_.next_claim(), reason};
  if (!try_allocating([&] { failures_[peer] = failure; })) failure_of_all_ = failure;
}

Errc ReturnedMessages::loss_of(PeerIndex peer, Claim claim) const {
  const auto failure = failures_.find(peer);
  if (failure != failures_.end() && claim < failure->second.first_after) return failure->second.reason;
  return claim < failure_of_all_.first_after ? failure_of_all_.reason : Errc::ok;
}

bool ReturnedMessages::is_fenced(PeerIndex peer, Claim claim) const {
  const auto fence = fences_.find(peer);
  return claim < fence_for_all_ || (fence != fences_.end() && claim < fence->second);
}

bool ReturnedMessages::is_behind_held(PeerIndex peer, Claim place) const {
  const PeerState* peer_state = peer_states_.find(peer);
  return peer_state && peer_state->backpressure && place > peer_state->backpressure->earliest_held;
}

void ReturnedMessages::offer_all(const PeerState& peer_state) {
  for (auto next = messages_.begin(); next != messages_.end();) {
    const auto entry = next++;
    if (!entry->second.claimed && entry->second.header.envelope.peer == peer_state.peer) offer(peer_state, entry);
  }
}

void ReturnedMessages::offer(const PeerState& peer_state, Messages::iterator entry) {
  const bool behind_held = is_behind_held(peer_state.peer, entry->first);
  while (Receive* receive = receives_.posted().earliest(peer_state, entry->second.header.envelope)) {
    if ((behind_held && receive->order >= peer_state.backpressure->watermarks[0]) || give(*receive, entry)) return;
  }
}

bool ReturnedMessages::give(Receive& receive, Messages::iterator entry) {
  auto& [claim, message] = *entry;
  const Role role = receive.role;
  const Receives::Share share = receives_.assign(receive, message.header);
  if (const Errc loss = loss_of(message.header.envelope.peer, claim); loss != Errc::ok) {
    receives_.conclude(receive, message.header, {}, loss);
    messages_.erase(entry);
    return true;
  }
  receive.buffer.write(0, ConstBytes(message.bytes).first(share.size));
  const bool truncated = role == Role::receive && share.size < message.bytes.size();
  receives_.conclude(receive, message.header, share, truncated ? Status(Errc::truncated, Outcome::happened) : Status(),
                     role == Role::peek_claim ? claim : Claim{});
  message.claimed = role == Role::peek_claim;
  if (role != Role::peek_look && role != Role::peek_claim) messages_.erase(entry);
  return role != Role::peek_look;
}

}  // namespace sennit::messaging
