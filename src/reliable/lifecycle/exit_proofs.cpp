#include "reliable/lifecycle/exit_proofs.hpp"

#include "base/library_epoch.hpp"
#include "base/try_allocating.hpp"

namespace sennit::reliable {

std::optional<Address> ExitProofs::take(ConstBytes packet) {
  if (wire::kind_of(packet) == wire::Kind::exit_query) return std::nullopt;
  const auto notice = wire::verify_exit_notice(packet, options_.witness_key.value_or(options_.job_key));
  if (!notice) {
    ++statistics_.dropped_foreign;
    return std::nullopt;
  }
  if (notice->last_words != 0 && options_.directory != nullptr && options_.directory->contains(notice->address))
    try_allocating([&] { words_left_[notice->address] = notice->last_words; });
  const auto peer = sessions_.peer_at(notice->address);
  if (const Session* session = peer ? sessions_.find(*peer) : nullptr) take(*peer, *session, *notice);
  return notice->address;
}

void ExitProofs::take(PeerIndex peer, const Session& session, const wire::ExitNotice& notice) {
  const bool connecting = session.state == Session::State::connecting && has_started(peer, session);
  const bool names_session = session.peer_incarnation != 0 && notice.incarnation == session.peer_incarnation;
  const bool is_fresh = notice.echo == challenge_for(peer, session);
  const bool answers_attempt = connecting && is_fresh;
  const bool proves_exit = names_session && (is_fresh || options_.epoch == 0 || options_.epoch == kLibraryEpoch);
  if (proves_exit) link_.on_exit(notice.address, notice.incarnation);
  if (proves_exit || answers_attempt) testimonies_[peer] = {notice.last_words, session.peer_incarnation};

  if (answers_attempt || (proves_exit && session.usable())) {
    const bool said_fin = session.active != nullptr && session.active->fins.begun();
    const Errc reason = notice.closed ? Errc::peer_closed : Errc::peer_exited;
    sessions_.abort(peer, said_fin ? Errc::closed : reason);
  } else if (connecting || (names_session && !proves_exit)) {
    query(peer, session);
  }
}

// No session can find a path to a peer that is gone, so queries that must be repeated take the flows in turn. None
// goes in an envelope: the witness would echo the envelope's id, and that notice would draw another query, for ever.
void ExitProofs::query(PeerIndex peer, const Session& session) {
  const auto flow = static_cast<std::uint8_t>(queries_[peer]++ % packet_builder_.limits().flows);
  const paths::Departure departure{.to = sessions_.address_of(peer), .flow = flow};
  packet_builder_.send_or_drop(departure,
                               wire::make_exit_query(challenge_for(peer, session), sessions_.own_address().port));
}

void ExitProofs::take_bounce(const Address& to, ConstBytes quoted, bool in_own_envelope, Time now) {
  const auto peer = sessions_.peer_at(to);
  const Session* session = peer ? sessions_.find(*peer) : nullptr;
  if (session == nullptr || !has_started(*peer, *session)) return;
  const auto is_ours = [&](std::uint64_t id) {
    return session->usable() ? id == session->nonce || id == sessions_.ids_of(*session).outgoing
                             : sessions_.connecting_with(id) == peer;
  };
  if (!in_own_envelope && (quoted.size() < wire::kPrefixBytes || !is_ours(wire::id_of(quoted)))) return;
  if (outlasts_outage(*peer, *session, now)) bounced_at_[*peer] = now;
  if (options_.on_bounce) options_.on_bounce(to, session->peer_incarnation);
}

void ExitProofs::note_given_up(PeerIndex peer, Time now) {
  if (!sessions_[peer].took_packet) options_.on_obstacle(sessions_.address_of(peer), Obstacle::never_answered);
  try_allocating([&] { given_up_at_[peer] = now; });
}

// A machine sends only about one ICMP error a second to all of ours together, so none may be wasted.
bool ExitProofs::outlasts_outage(PeerIndex peer, const Session& session, Time now) const {
  const Duration timeout = options_.settings.peer_timeout;
  if (liveness_.silence(peer, now) > timeout * 3 / 5) return true;
  const auto given_up = given_up_at_.find(peer);
  return !session.usable() && given_up != given_up_at_.end() && now - given_up->second < timeout;
}

std::optional<std::uint64_t> ExitProofs::last_words_of(PeerIndex peer, Time now) const {
  const Session* session = sessions_.find(peer);
  if (session == nullptr || session->usable()) return std::nullopt;
  const auto testimony = testimonies_.find(peer);
  if (testimony != testimonies_.end() && testimony->second.incarnation == session->peer_incarnation)
    return testimony->second.last_words;
  if (seems_vacant(peer, now)) return 0;
  return std::nullopt;
}

std::optional<std::uint64_t> ExitProofs::words_left_at(const Address& address) const {
  const auto found = words_left_.find(address);
  return found != words_left_.end() ? std::optional(found->second) : std::nullopt;
}

bool ExitProofs::seems_vacant(PeerIndex peer, Time now) const {
  const auto bounce = bounced_at_.find(peer);
  return bounce != bounced_at_.end() && now - bounce->second < options_.settings.peer_timeout;
}

bool ExitProofs::has_started(PeerIndex peer, const Session& session) const {
  return session.peer_incarnation != 0 || options_.peers_have_started || client_.has_met(peer);
}

std::uint64_t ExitProofs::challenge_for(PeerIndex peer, const Session& session) const {
  const std::uint32_t epoch = session.epoch;
  return options_.job_key.derive(
      "exit challenge",
      {bytes_of(options_.incarnation), bytes_of(sessions_.address_of(peer)), bytes_of(epoch), bytes_of(generation_)});
}

}  // namespace sennit::reliable
