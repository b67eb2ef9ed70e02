#include "reliable/session/exit_proofs.hpp"

namespace sennit::reliable {

void ExitProofs::take(ConstBytes packet) {
  if (wire::kind_of(packet) == wire::Kind::exit_query) return;
  const auto notice = wire::verify_exit_notice(packet, shared_.options.witness_key.value_or(shared_.options.job_key));
  if (!notice) {
    ++shared_.statistics.dropped_foreign;
    return;
  }
  const auto peer = shared_.peers.find(notice->address);
  if (const Session* session = peer ? shared_.sessions.all().find(*peer) : nullptr) take(*peer, *session, *notice);
}

void ExitProofs::take(PeerIndex peer, const Session& session, const wire::ExitNotice& notice) {
  const bool connecting = session.state == Session::State::connecting && has_started(peer, session);
  const bool names_session = session.peer_incarnation != 0 && notice.incarnation == session.peer_incarnation;
  const bool answers_attempt = connecting && notice.echo == challenge_for(peer, session);
  if (names_session || answers_attempt) testimonies_[peer] = {notice.last_words, session.peer_incarnation};

  if (answers_attempt || (names_session && session.usable())) {
    const bool said_fin = session.active != nullptr && session.active->fins_left != 0;
    active_sessions_.abort(peer, said_fin ? Errc::closed : Errc::peer_exited);
  } else if (connecting) {
    query(peer, session);
  }
}

// No session can find a path to a peer that is gone, so queries that must be repeated take the flows in turn. None
// goes in an envelope: the witness would echo the envelope's id, and that notice would draw another query, for ever.
void ExitProofs::query(PeerIndex peer, const Session& session) {
  const auto flow = static_cast<std::uint8_t>(queries_[peer]++ % shared_.packet_builder.limits().flows);
  const paths::Departure departure{.to = shared_.peers.address_of(peer), .flow = flow};
  shared_.packet_builder.send_or_drop(
      departure, wire::make_exit_query(challenge_for(peer, session), shared_.provider.address().port));
}

void ExitProofs::take_bounce(const Address& to, ConstBytes quoted, Time now) {
  const auto peer = shared_.peers.find(to);
  const Session* session = peer ? shared_.sessions.all().find(*peer) : nullptr;
  if (session == nullptr || quoted.size() < wire::kPrefixBytes || !has_started(*peer, *session)) return;
  const std::uint64_t id = wire::id_of(quoted);
  const bool is_ours = session->usable() ? id == session->nonce || id == shared_.sessions.ids_of(*session).outgoing
                                         : shared_.sessions.connecting_with(id) == peer;
  if (!is_ours) return;
  const Duration longest_outage = shared_.options.settings.peer_timeout * 3 / 5;
  if (shared_.liveness.watching(*peer) && shared_.liveness.silence(*peer, now) > longest_outage)
    bounced_at_[*peer] = now;
  if (shared_.options.on_bounce) shared_.options.on_bounce(to, session->peer_incarnation);
}

std::optional<std::uint64_t> ExitProofs::last_words_of(PeerIndex peer, Time now) const {
  const Session* session = shared_.sessions.all().find(peer);
  if (session == nullptr || session->usable()) return std::nullopt;
  const auto testimony = testimonies_.find(peer);
  if (testimony != testimonies_.end() && testimony->second.incarnation == session->peer_incarnation)
    return testimony->second.last_words;
  const auto bounce = bounced_at_.find(peer);
  if (bounce != bounced_at_.end() && now - bounce->second < shared_.options.settings.peer_timeout) return 0;
  return std::nullopt;
}

bool ExitProofs::has_started(PeerIndex peer, const Session& session) const {
  return session.peer_incarnation != 0 || shared_.options.peers_have_started || shared_.client.has_met(peer);
}

std::uint64_t ExitProofs::challenge_for(PeerIndex peer, const Session& session) const {
  const std::uint32_t epoch = session.epoch;
  return shared_.options.job_key.derive(
      "exit challenge", {bytes_of(shared_.options.incarnation), bytes_of(shared_.peers.address_of(peer)),
                         bytes_of(epoch), bytes_of(generation_)});
}

}  // namespace sennit::reliable
