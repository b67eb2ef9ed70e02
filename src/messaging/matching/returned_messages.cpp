#include "messaging/matching/returned_messages.hpp"

#include "base/try_allocating.hpp"
#include "messaging/backpressure/receiver_backpressure.hpp"

namespace sennit::messaging {

Status ReturnedMessages::put_back(PeerIndex from, const Completion& received, ConstBytes bytes, Tag ignore) {
  if (completions_.closing()) return Errc::closed;
  const bool truncated = received.status == Errc::truncated;
  const bool whole =
      received.operation == Operation::receive && (received.status.ok() || truncated) && bytes.size() == received.size;
  const bool is_lost = is_peer_failure(received.status.code()) && bytes.empty();
  if (!(whole || is_lost) || received.untagged || !receives_.has_issued(received.claim) ||
      messages_.contains(received.claim)) {
    return Errc::invalid_argument;
  }
  const bool was_cut_off = is_lost && received.status.outcome() != Outcome::did_not_happen;
  if (was_cut_off && !is_followed(from, received.claim)) return Errc::no_message;

  const MessageHeader header{.envelope = {received.tag, from},
                             .size = truncated || is_lost ? received.message_size : bytes.size(),
                             .data = received.data,
                             .has_data = received.has_data,
                             .place = received.claim};
  const Errc lost = is_lost ? received.status.code() : Errc::ok;
  Messages::iterator entry;
  PeerState* peer_state = peer_states_.get(from);
  if (peer_state == nullptr) return Errc::out_of_resources;
  const bool kept = try_allocating([&] {
    entry = messages_.emplace(received.claim, Message{header, {bytes.begin(), bytes.end()}, ignore, lost}).first;
  });
  if (kept) offer(*peer_state, entry);
  peer_states_.tidy(*peer_state);
  return kept ? Errc::ok : Errc::out_of_resources;
}

bool ReturnedMessages::is_followed(PeerIndex from, Claim place) const {
  const Claim restart = first_of_latest(from);
  const auto follows = [&](const MessageHeader& other) {
    return other.envelope.peer == from && other.place > place && (other.place < restart || place >= restart);
  };
  if (std::ranges::any_of(messages_, [&](const auto& each) { return follows(each.second.header); })) return true;
  const PeerState* peer_state = peer_states_.find(from);
  if (peer_state == nullptr) return false;
  for (const PeerUnexpectedList* list : {&peer_state->unexpected.unclaimed, &peer_state->unexpected.claimed}) {
    for (const UnexpectedMessage* each = list->front(); each != nullptr; each = each->peer_hook.next) {
      if (follows(each->message)) return true;
    }
  }
  return false;
}

bool ReturnedMessages::is_claimed(Claim claim) const {
  const auto entry = messages_.find(claim);
  return entry != messages_.end() && entry->second.claimed;
}

void ReturnedMessages::give_claimed(Receive& receive, Claim claim) {
  const auto entry = messages_.find(claim);
  const Envelope envelope = entry->second.header.envelope;
  receive.pattern = Pattern::of(envelope, {});
  give(receive, entry);
}

void ReturnedMessages::move(PeerIndex from, PeerIndex to) {
  for (auto& [claim, message] : messages_) {
    if (message.header.envelope.peer == from) message.header.envelope.peer = to;
  }
  if (PeerState* peer_state = peer_states_.find(to)) {
    offer_all(*peer_state);
    peer_states_.tidy(*peer_state);
  }
}

void ReturnedMessages::note_restart(PeerIndex peer) {
  const Claim next = receives_.next_claim();
  if (!try_allocating([&] { restarts_[peer] = next; })) restart_of_all_ = next;
}

Claim ReturnedMessages::first_of_latest(PeerIndex peer) const {
  const auto entry = restarts_.find(peer);
  return std::max(restart_of_all_, entry != restarts_.end() ? entry->second : Claim{});
}

bool ReturnedMessages::is_behind_held(PeerIndex peer, Claim place) const {
  const PeerState* peer_state = peer_states_.find(peer);
  return peer_state && peer_state->backpressure && place > peer_state->backpressure->earliest_held;
}

bool ReturnedMessages::is_earliest_match(const Receive& receive, Messages::const_iterator entry) const {
  const Envelope& envelope = entry->second.header.envelope;
  const auto is_rival = [&](const auto& older) {
    const Envelope& other = older.second.header.envelope;
    return !older.second.claimed && other.peer == envelope.peer && receive.pattern.matches(other);
  };
  return (receive.pattern.ignore & ~entry->second.ignore) == 0 && std::none_of(messages_.begin(), entry, is_rival);
}

bool ReturnedMessages::needs_no_match_request(const Receive& receive, Claim place) {
  const auto entry = messages_.find(place);
  const Envelope& envelope = entry->second.header.envelope;
  return is_earliest_match(receive, entry) &&
         receives_.posted().earliest(*peer_states_.find(envelope.peer), envelope) == nullptr;
}

bool ReturnedMessages::is_contested(const PeerState& peer_state, const Receive& receive, Claim before) const {
  for (const auto& [place, message] : messages_) {
    const Envelope& envelope = message.header.envelope;
    if (place < before && !message.claimed && envelope.peer == peer_state.peer && receive.pattern.matches(envelope))
      return receives_.posted().earliest(peer_state, envelope) != &receive;
  }
  return false;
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
    const bool is_unasked = behind_held && receive->order >= peer_state.backpressure->watermarks[0];
    if ((is_unasked && !is_earliest_match(*receive, entry)) || give(*receive, entry)) return;
  }
}

bool ReturnedMessages::give(Receive& receive, Messages::iterator entry) {
  auto& [claim, message] = *entry;
  if (message.lost != Errc::ok) {
    receives_.fail_in_place_of(receive, message.header, message.lost);
    messages_.erase(entry);
    return true;
  }
  const Role role = receive.role;
  Receives::Share share = receives_.assign(receive, message.header);
  share.size = std::min<std::uint64_t>(share.size, message.bytes.size());
  receive.buffer.write(0, ConstBytes(message.bytes).first(share.size));
  const bool truncated = role == Role::receive && share.size < message.header.size;
  receives_.conclude(receive, message.header, share, truncated ? Status(Errc::truncated, Outcome::happened) : Status(),
                     role == Role::peek_claim ? claim : Claim{});
  message.claimed = role == Role::peek_claim;
  if (role != Role::peek_look && role != Role::peek_claim) messages_.erase(entry);
  return role != Role::peek_look;
}

}  // namespace sennit::messaging
