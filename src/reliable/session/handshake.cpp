#include "reliable/session/handshake.hpp"

#include "reliable/session/keepalive.hpp"

namespace sennit::reliable {
namespace {

using wire::Kind;

constexpr std::size_t kMostUnsent = 16384;  // Beyond that, a hello is lost like any other.

bool is_answer(const wire::Hello& hello) { return hello.echo != 0 && !hello.holds_open(); }

}  // namespace

void Handshake::begin_attempt(PeerIndex peer, Time now) {
  shared_.sessions.start_connecting(peer);
  // The attempt gets a whole deadline, whatever is left of the last session's.
  shared_.liveness.watch(peer, now);
  shared_.liveness.alive_at(peer, now);
}

void Handshake::greet(PeerIndex peer, bool has_backlog, Time now) {
  const auto foreseen = shared_.client.has_met(peer) ? std::nullopt : shared_.sessions.foresee_answer(peer);
  if (foreseen && has_backlog) return introduce(peer, *foreseen, now);
  // One that only listens leaves the first word to the peer, if that costs no time or there are thousands of them.
  if (has_backlog || (!foreseen && !active_sessions_.many())) repeat(active_sessions_.of(peer, now), now);
}

void Handshake::introduce(PeerIndex peer, const wire::Hello& foreseen, Time now) {
  ActiveSession& active = adopt(peer, foreseen, now);
  active_sessions_.rewind(active, now);
  active.introducing = true;
  confirm(active);
  ++shared_.statistics.sessions_opened;
  ++shared_.statistics.introductions;
  shared_.client.session_opened(peer, false);
}

void Handshake::send_hello(PeerIndex peer, Time now) {
  send(peer, shared_.sessions.hello_to(peer, 0, now), false, now, {.is_probe = true});
}

void Handshake::repeat(ActiveSession& active, Time now) {
  send_hello(active.peer, now);
  active.handshake_timer.start(now, active.out.rtt().pto() + NetworkEstimates::kDelayedAckWait,
                               shared_.network.ack_latency.allowance(), shared_.network.random);
  active_sessions_.arm(active, now);
}

void Handshake::take(const Address& from, ConstBytes packet, Time now) {
  Statistics& statistics = shared_.statistics;
  if (packet.size() < wire::kPrefixBytes || wire::kind_of(packet) > Kind::auth_reject) {
    ++statistics.dropped_malformed;
    return;
  }
  const Kind kind = wire::kind_of(packet);
  const bool has_checksum = kind != Kind::session || !shared_.cipher;
  if (has_checksum && !wire::checksum_holds(packet)) {
    ++statistics.dropped_corrupt;
  } else if (kind == Kind::session) {
    ++statistics.dropped_no_session;
    reject(from, Kind::stateless_reset, wire::id_of(packet), now);
  } else if (kind == Kind::hello) {
    take_hello(from, packet, now);
  } else if (kind == Kind::stateless_reset) {
    take_stateless_reset(from, wire::id_of(packet), now);
  } else if (const auto peer = shared_.sessions.connecting_with(wire::id_of(packet))) {
    active_sessions_.abort(*peer,
                           wire::rejected_by_another_version(packet) ? Errc::version_mismatch : Errc::peer_refused);
  }
}

void Handshake::take_hello(const Address& from, ConstBytes packet, Time now) {
  // One of us has yet to hear of a recovery, so a refusal would fail what is merely early, or is about to be revoked.
  if (const auto epoch = wire::claimed_epoch(packet); epoch && *epoch != shared_.options.epoch) {
    ++shared_.statistics.dropped_stale_hello;
    return;
  }
  const auto hello = wire::verify(packet, shared_.options.job_key);
  if (!hello || hello->encrypted != shared_.cipher.has_value()) {
    ++shared_.statistics.dropped_foreign;
    reject(from, Kind::auth_reject, wire::id_of(packet), now);
    return;
  }
  if (hello->to != shared_.provider.address()) {
    ++shared_.statistics.dropped_stale_hello;
  } else if (const auto peer = shared_.peers.admit(hello->from, shared_.options.settings.unlisted_peers)) {
    take_hello(*peer, *hello, now);
  } else {
    ++shared_.statistics.unlisted_turned_away;
  }
}

void Handshake::take_hello(PeerIndex peer, const wire::Hello& hello, Time now) {
  const Session& session = shared_.sessions[peer];
  if (session.close_reason != Errc::ok) active_sessions_.end_session(peer, session.close_reason, now);
  if (closing_ && session.state == Session::State::closed) return;
  if (hello.introduction && shared_.client.has_met(peer)) shared_.sessions.require_challenge(peer);

  shared_.liveness.contract().meet(peer);
  switch (shared_.sessions.judge(peer, hello, now)) {
    case Sessions::Verdict::ignore:
      ++shared_.statistics.dropped_stale_hello;
      break;
    case Sessions::Verdict::answer:
      for (int copies = hello.padded ? shared_.liveness.contract().copies_of_answer(peer, now) : 1; copies != 0;
           --copies)
        send(peer, shared_.sessions.answer_to(peer, hello, now), hello.padded, now);
      break;
    case Sessions::Verdict::open:
      open(peer, hello, now);
      break;
    case Sessions::Verdict::reconfirm: {
      ActiveSession& active = active_sessions_.of(peer, now);
      active.echo_in_hellos(hello);
      // A second answer to our first hellos shows only that the peer is behind with its reading.
      if (hello.echo != session.nonce || !active.confirming) {
        confirm(active);
      } else if (hello.padded) {
        shared_.liveness.answered(peer, std::min(Sessions::challenged_at(hello, now), now), true, now);
      }
      break;
    }
  }
}

void Handshake::open(PeerIndex peer, const wire::Hello& hello, Time now) {
  const Session& session = shared_.sessions[peer];
  const bool new_incarnation = session.peer_incarnation != 0 && session.peer_incarnation != hello.incarnation;
  const bool same_incarnation = session.peer_incarnation == hello.incarnation;
  // The peer has turned our introduction down, or gave the nonce of our session to our predecessor too and opened with
  // that one. Neither side has taken anything from the other, so the streams carry on in the new session.
  const bool carries_on = session.state == Session::State::open && same_incarnation && hello.nothing_taken &&
                          !session.took_packet && hello.nonce != session.peer_nonce && session.active != nullptr;
  // The peer gave up a dormant session, which has carried nothing of what waits to be sent. So that need not fail.
  const bool lapsed = same_incarnation && !carries_on && active_sessions_.dormant(peer, now) &&
                      (session.active == nullptr || session.active->out.idle()) && shared_.client.session_lapsed(peer);
  if (lapsed) {
    ++shared_.statistics.sessions_replaced;
    active_sessions_.drop_unused_session(peer, now);
  } else if (session.state == Session::State::open && !carries_on) {
    ++shared_.statistics.sessions_replaced;
    active_sessions_.end_session(peer, new_incarnation ? Errc::peer_restarted : Errc::session_reset, now);
    if (closing_) return;
  }
  ActiveSession& active = adopt(peer, hello, now);
  if (!carries_on) active_sessions_.rewind(active, now);
  // An introduction may be of any age, so it proves nothing about the peer or the path.
  if (!hello.introduction) take_answer(active, hello, now);
  if (!hello.holds_open() || carries_on) confirm(active);
  ++(carries_on ? shared_.statistics.sessions_carried_on : shared_.statistics.sessions_opened);
  if (!carries_on) shared_.client.session_opened(peer, new_incarnation);
}

ActiveSession& Handshake::adopt(PeerIndex peer, const wire::Hello& hello, Time now) {
  shared_.sessions.open(peer, hello);
  shared_.liveness.contract().meet(peer);
  ActiveSession& active = active_sessions_.of(peer, now);
  active.heard = true;
  active.out.set_withheld(false);
  active.echo_in_hellos(hello);
  active.handshake_timer = {};
  shared_.ready_list.mark_ready(active);
  return active;
}

void Handshake::take_answer(ActiveSession& active, const wire::Hello& hello, Time now) {
  // The answer may have been on its way for seconds, and its sender dead for as long.
  const Time challenged = Sessions::challenged_at(hello, now);
  shared_.liveness.answered(active.peer, challenged, hello.padded, now);
  const Duration rtt = now - challenged;
  // When thousands make contact at once, only hellos may ever meet an empty queue.
  shared_.network.min_rtt = std::min(shared_.network.min_rtt, rtt);
  shared_.network.ack_latency.answered(rtt - active.out.rtt().pto() - NetworkEstimates::kDelayedAckWait,
                                       shared_.network.lossy());
  shared_.paths.answered(hello.from, now);
  shared_.paths.session_opened(hello.from, now);
}

void Handshake::confirm(ActiveSession& active) {
  if (active.fins_left != 0) return;
  active.confirming = true;
  active.predicted_until = {};
  active.out.insist_on_answer();
  shared_.ready_list.mark_ready(active);
}

void Handshake::take_stateless_reset(const Address& from, std::uint64_t session_id, Time now) {
  const auto peer = shared_.peers.find(from);
  const Session* session = peer ? shared_.sessions.all().find(*peer) : nullptr;
  if (!session || !session->usable() || shared_.sessions.ids_of(*session).outgoing != session_id) return;
  ActiveSession& active = active_sessions_.of(*peer, now);
  if (active.fins_left != 0) {
    active_sessions_.abort(*peer, Errc::closed);
  } else if (!active.confirming) {
    ++shared_.statistics.sessions_reconfirmed;
    confirm(active);
  }
}

// A hello that echoes a padded one is padded too, so that it proves liveness even to a peer whose session is in doubt
// (see keepalive.hpp).
void Handshake::send(PeerIndex peer, wire::Hello hello, bool echoes_padded, Time now, const paths::Turn& turn) {
  hello.padded = echoes_padded || long_silent(shared_, peer, now);
  if (unsent_.size() >= kMostUnsent) return;
  if (hello.padded && hello.echo == 0) shared_.liveness.contract().sent_probe(peer, true, now);
  // Answering thousands of first hellos as they are read would leave all that came after them unread for seconds. So
  // answers wait for a turn of sending, and those that are proofs of liveness go first.
  is_answer(hello) && !hello.padded ? unsent_.emplace_back(hello, turn) : unsent_.emplace_front(hello, turn);
  if (!is_answer(hello)) send_unsent(1, now);
}

void Handshake::send_unsent(std::size_t most, Time now) {
  PacketBuilder& packets = shared_.packet_builder;
  for (; most != 0 && !unsent_.empty() && !packets.full(); --most) {
    auto& [hello, turn] = unsent_.front();
    const Session& session = shared_.sessions[*shared_.peers.find(hello.to)];
    if (is_answer(hello) && session.usable() && session.peer_nonce == hello.echo) {
      unsent_.pop_front();  // The answer to a repeat has overtaken it.
      continue;
    }
    hello.timestamp = wire::timestamp_of(now);
    const paths::Departure departure = shared_.paths.depart(hello.to, turn, now);
    if (!packets.send_or_drop(departure, wire::sign(hello, shared_.options.job_key, !departure.envelope.empty())))
      return;
    unsent_.pop_front();
  }
}

void Handshake::reject(const Address& to, Kind kind, std::uint64_t id, Time now) {
  RateLimit& limit = shared_.peers.find(to) ? rejections_to_peers_ : rejections_to_unknown_;
  if (!limit.allows(now)) return;
  shared_.send_or_drop(to, {.needs_source = true}, wire::make_rejection(kind, id), now);
}

}  // namespace sennit::reliable
