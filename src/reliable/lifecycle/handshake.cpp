#include "reliable/lifecycle/handshake.hpp"

#include "base/assert.hpp"
#include "base/library_epoch.hpp"

namespace sennit::reliable {
namespace {

using wire::Kind;

}  // namespace

void Handshake::begin_attempt(PeerIndex peer, Time now) {
  sessions_.start_connecting(peer);
  count_in_crowd(peer, now);
  // The attempt gets a whole deadline, whatever is left of the last session's.
  liveness_.watch(peer, now);
  liveness_.alive_at(peer, now);
}

void Handshake::count_in_crowd(PeerIndex peer, Time now) {
  proof_of_life_.meet(sessions_.address_of(peer), sessions_.live() + options_.phantom_peers, now);
}

void Handshake::initiate(PeerIndex peer, bool has_backlog, Time now) {
  SENNIT_ASSERT(sessions_[peer].state == Session::State::connecting && sessions_[peer].active == nullptr);
  const bool must_ask = client_.has_met(peer) || client_.may_turn_local(peer);
  const auto foreseen = must_ask ? std::nullopt : sessions_.foresee_answer(peer, now);
  if (foreseen && has_backlog) return introduce(peer, *foreseen, now);
  // One that only listens leaves the first word to the peer, if that costs no time or there are thousands of them.
  if (has_backlog || (!foreseen && !active_sessions_.many())) repeat(active_sessions_.of(peer, now), now);
}

void Handshake::introduce(PeerIndex peer, const wire::Hello& foreseen, Time now) {
  ActiveSession& active = adopt(peer, foreseen, now);
  active_sessions_.rewind(active, now);
  active.confirmation.introduce();
  confirm(active);
  ++statistics_.sessions_opened;
  ++statistics_.introductions;
  paths_.session_introduced(sessions_.address_of(peer), now);
  client_.session_opened(peer, false);
}

void Handshake::repeat(ActiveSession& active, Time now) {
  hellos_.send_first(active.peer, now);
  active.handshake_timer.start(now, active.out.rtt().pto() + NetworkEstimates::kDelayedAckWait,
                               network_.ack_allowance(), jitter_);
  active_sessions_.arm(active, now);
}

void Handshake::take(const Address& from, ConstBytes packet, std::size_t arrived_bytes, Time now) {
  if (packet.size() < wire::kPrefixBytes || wire::kind_of(packet) > Kind::translated) {
    ++statistics_.dropped_malformed;
    return;
  }
  const Kind kind = wire::kind_of(packet);
  const bool has_checksum = kind != Kind::session || !options_.settings.encrypt;
  if (has_checksum && !wire::checksum_holds(packet)) {
    ++statistics_.dropped_corrupt;
  } else if (kind == Kind::session) {
    ++statistics_.dropped_no_session;
    hellos_.reject(from, Kind::stateless_reset, wire::id_of(packet), arrived_bytes, now);
  } else if (kind == Kind::hello || kind == Kind::dismissal) {
    take_hello(from, packet, arrived_bytes, now);
  } else if (kind == Kind::stateless_reset) {
    take_stateless_reset(from, wire::id_of(packet), now);
  } else if (kind == Kind::translated) {
    const auto peer = peer_with_our_nonce(from, wire::id_of(packet));
    if (peer && !sessions_[*peer].took_packet) options_.on_obstacle(from, Obstacle::translated);
  } else if (const auto peer = sessions_.connecting_with(wire::id_of(packet))) {
    if (wire::names_version(packet, wire::kNoVersion)) return;
    sessions_.abort(*peer, wire::names_version(packet, kWireVersion) ? Errc::peer_refused : Errc::version_mismatch);
  }
}

void Handshake::take_hello(const Address& from, ConstBytes packet, std::size_t arrived_bytes, Time now) {
  // One of us has yet to hear of a recovery, so a refusal would fail what is merely early, or is about to be revoked.
  if (const auto epoch = wire::claimed_epoch(packet); epoch && *epoch != options_.epoch) {
    ++statistics_.dropped_stale_hello;
    // Release 0.3 joins a job in epoch 0, and must be told why it cannot. Any other caller is looking for an earlier
    // holder of this port.
    if (*epoch == 0 && options_.epoch == kLibraryEpoch)
      hellos_.reject(from, Kind::auth_reject, wire::id_of(packet), arrived_bytes, now, wire::kNoVersion);
    return;
  }
  const auto hello = wire::verify(packet, options_.job_key);
  if (!hello || hello->encrypted != options_.settings.encrypt) {
    ++statistics_.dropped_foreign;
    hellos_.reject(from, Kind::auth_reject, wire::id_of(packet), arrived_bytes, now);
    return;
  }
  const bool is_for_another = hello->to != wire::shortened(sessions_.own_address());
  // Our answer goes to the address that is signed. Behind NAT that never arrives, and only this tells its sender why.
  if (from.ip != hello->from.ip || is_for_another)
    hellos_.reject(from, Kind::translated, hello->nonce, arrived_bytes, now);
  if (is_for_another) {
    ++statistics_.dropped_stale_hello;
  } else if (hello->dismissal) {
    take_dismissal(*hello);
  } else if (const auto peer = peers_.admit(hello->from, options_.settings.unlisted_peers)) {
    take_hello(*peer, *hello, now);
  } else {
    ++statistics_.unlisted_turned_away;
  }
}

std::optional<PeerIndex> Handshake::peer_with_our_nonce(const Address& address, std::uint64_t nonce) const {
  const auto peer = sessions_.peer_at(address);
  const Session* session = peer ? sessions_.find(*peer) : nullptr;
  if (session == nullptr) return std::nullopt;
  return (session->usable() ? session->nonce == nonce : sessions_.connecting_with(nonce) == peer) ? peer : std::nullopt;
}

void Handshake::take_dismissal(const wire::Hello& dismissal) {
  if (const auto peer = peer_with_our_nonce(dismissal.from, dismissal.echo)) sessions_.abort(*peer, Errc::written_off);
}

void Handshake::read_clock(PeerIndex peer, ConstBytes packet, Time now) {
  if (sessions_.clock_of(peer).is_known()) return;
  const auto hello = wire::verify(packet, options_.job_key);
  const Session& session = sessions_[peer];
  if (hello && hello->nonce == session.peer_nonce && hello->echo == session.nonce)
    sessions_.read_clock(peer, *hello, now);
}

void Handshake::take_hello(PeerIndex peer, const wire::Hello& hello, Time now) {
  if (options_.is_replaced(hello.incarnation)) {
    ++statistics_.dropped_stale_hello;
    return hellos_.dismiss(peer, hello.nonce, now);
  }
  if (!options_.admits(peer, {hello.incarnation, hello.seat, hello.age})) {
    ++statistics_.dropped_stale_hello;
    return;
  }
  const Session& session = sessions_[peer];
  if (session.close_reason != Errc::ok) teardown_.end_session(peer, session.close_reason, now);
  if (closing_ && session.state == Session::State::closed) return;
  if (hello.introduction && (client_.has_met(peer) || is_running_out(peer, now))) sessions_.require_challenge(peer);

  switch (sessions_.judge(peer, hello, now)) {
    case Sessions::Verdict::ignore:
      ++statistics_.dropped_stale_hello;
      break;
    case Sessions::Verdict::answer:
      hellos_.send(peer, sessions_.answer_to(peer, hello, now), hello.padded, now);
      break;
    case Sessions::Verdict::open:
      if (!needs_padding(peer, hello, now)) {
        open(peer, hello, now);
      } else if (!session.asked_for_padding) {
        // Only once, since asking draws another small hello. Keepalives ask again, as far as there are packets to
        // spare.
        sessions_[peer].asked_for_padding = true;
        hellos_.send_first(peer, now);
      }
      break;
    case Sessions::Verdict::reconfirm: {
      ActiveSession& active = active_sessions_.of(peer, now);
      // The peer has turned our introduction down, and dropped the packet that it came with.
      if (active.confirmation.introduces()) active.out.declare_tail_lost(active.mtu.lone_payload(), now);
      active.confirmation.answer(hello);
      // The peer may be waiting for a padded hello, and the one that rides on our packets is small.
      if (hello.padded && hello.echo == 0 && (!hello.nothing_taken || active.confirmation.pending()))
        hellos_.send(peer, sessions_.hello_to(peer, hello.timestamp, now), true, now);
      // A second answer to our first hellos shows only that the peer is behind with its reading.
      if (hello.echo != session.nonce || !active.confirmation.pending()) {
        confirm(active);
      } else if (hello.padded_both_ways()) {
        proof_of_life_.answered(active, std::min(sessions_.challenged_at(hello), now), true, now);
      }
      break;
    }
  }
}

// A session that small hellos opened would inherit what is left of the attempt's deadline, and fail the peer's new
// operations with ours. A first contact waits only at the last, since thousands of those may be late just because they
// are many.
bool Handshake::needs_padding(PeerIndex peer, const wire::Hello& hello, Time now) const {
  const Session& session = sessions_[peer];
  const bool awaits_restart =
      session.state == Session::State::connecting && session.took_packet && hellos_.long_silent(peer, now);
  return (awaits_restart || is_running_out(peer, now)) && !hello.padded_both_ways();
}

bool Handshake::is_running_out(PeerIndex peer, Time now) const {
  return sessions_[peer].state == Session::State::connecting &&
         liveness_.time_against(peer, now) > liveness_.deadline() * 7 / 8;
}

void Handshake::open(PeerIndex peer, const wire::Hello& hello, Time now) {
  const Session& session = sessions_[peer];
  const bool new_incarnation = session.peer_incarnation != 0 && session.peer_incarnation != hello.incarnation;
  const bool same_incarnation = session.peer_incarnation == hello.incarnation;
  const bool attempted = session.state == Session::State::connecting;
  // The peer has turned our introduction down, or gave the nonce of our session to our predecessor too and opened with
  // that one. Neither side has taken anything from the other, so the streams carry on in the new session.
  const bool carries_on = session.state == Session::State::open && same_incarnation && hello.nothing_taken &&
                          !session.took_packet && hello.nonce != session.peer_nonce && session.active != nullptr;
  // The peer gave up a dormant session, which has carried nothing of what waits to be sent. So that need not fail.
  const bool lapsed = same_incarnation && !carries_on && active_sessions_.dormant(peer, now) &&
                      (session.active == nullptr || session.active->out.idle()) &&
                      client_.session_lapsed(peer, active_sessions_.watched_through_silence(peer, now));
  if (lapsed) {
    ++statistics_.sessions_replaced;
    teardown_.drop_unused_session(peer, now);
  } else if (session.state == Session::State::open && !carries_on) {
    ++statistics_.sessions_replaced;
    teardown_.end_session(peer, new_incarnation ? Errc::peer_restarted : Errc::session_reset, now);
    if (closing_) return;
  }
  ActiveSession& active = adopt(peer, hello, now);
  sessions_.read_clock(peer, hello, now);
  if (!carries_on) active_sessions_.rewind(active, now);
  // All that waited through the last session's silence has failed, so this one does not inherit it.
  if (!attempted && !carries_on && !lapsed) liveness_.alive_at(peer, now);
  // An introduction answers nothing, so it proves nothing about the peer or the path.
  if (!hello.introduction) {
    const bool small_answer = attempted && !hello.padded_both_ways();
    take_answer(active, hello, carries_on || lapsed || small_answer, now);
  } else {
    paths_.session_introduced(hello.from, now);
  }
  if (attempted) liveness_.opened(peer, now);
  if (!hello.holds_open() || carries_on) confirm(active);
  ++(carries_on ? statistics_.sessions_carried_on : statistics_.sessions_opened);
  if (!carries_on) client_.session_opened(peer, new_incarnation);
}

ActiveSession& Handshake::adopt(PeerIndex peer, const wire::Hello& hello, Time now) {
  ActiveSession& active = active_sessions_.open(peer, hello, now);
  count_in_crowd(peer, now);
  active.note_peer_heard(now);
  active.confirmation.opened(now);
  active.confirmation.answer(hello);
  active.handshake_timer = {};
  ready_list_.mark_ready(active);
  return active;
}

void Handshake::take_answer(ActiveSession& active, const wire::Hello& hello, bool inherits_operations, Time now) {
  // The answer may have been on its way for seconds, and its sender dead for as long.
  const Time challenged = sessions_.challenged_at(hello);
  const bool padded = hello.padded_both_ways();
  // Operations that have long waited keep their deadline until data is shown to pass, as they would in the old session.
  const bool in_doubt = inherits_operations && hellos_.long_silent(active.peer, now);
  if (!in_doubt) proof_of_life_.answered(active, challenged, padded, now);
  if (in_doubt) active.padding.owe_probe();
  const Duration rtt = now - challenged;
  // When thousands make contact at once, only hellos may ever meet an empty queue.
  network_.lower_min_rtt(rtt);
  if (hello.from.ip != sessions_.own_address().ip) network_.lower_remote_min_rtt(rtt);
  network_.saw_answer(rtt - active.out.rtt().pto() - NetworkEstimates::kDelayedAckWait);
  options_.on_obstacle(hello.from, Obstacle::none);
  paths_.answered(hello.from, now);
  paths_.session_opened(hello.from, now);
}

void Handshake::confirm(ActiveSession& active) {
  SENNIT_ASSERT(active.session->state == Session::State::open);
  if (active.fins.begun()) return;
  active.confirmation.begin();
  active.prediction.withdraw();
  active.out.insist_on_answer();
  ready_list_.mark_ready(active);
}

void Handshake::take_stateless_reset(const Address& from, std::uint64_t session_id, Time now) {
  const auto peer = sessions_.peer_at(from);
  const Session* session = peer ? sessions_.find(*peer) : nullptr;
  if (!session || !session->usable() || sessions_.ids_of(*session).outgoing != session_id) return;
  ActiveSession& active = active_sessions_.of(*peer, now);
  if (active.fins.begun()) {
    sessions_.abort(*peer, Errc::closed);
  } else if (!active.confirmation.pending()) {
    ++statistics_.sessions_reconfirmed;
    confirm(active);
  }
}

}  // namespace sennit::reliable
