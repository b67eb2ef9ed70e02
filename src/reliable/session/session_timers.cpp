#include "reliable/session/session_timers.hpp"

#include <utility>

#include "reliable/send/transmission.hpp"

namespace sennit::reliable {
namespace {

using std::chrono::milliseconds;

constexpr int kSessionsInSlice = 64;

// When small packets get through and the same data is lost this often, for this long, the path's MTU is the suspect.
constexpr int kFailedRetransmissions = 8;
constexpr Duration kBlackHoleAfter = milliseconds(300);
constexpr std::size_t kSafePacketBytes = 1200;
constexpr std::size_t kSmallestPacketBytes = ProviderLimits::least_packet_bytes;
constexpr Duration kShrunkFor = std::chrono::seconds(30);
// Both ends time the same stuck data. The sender should give up first, as a reset would not tell it the reason.
constexpr Duration kSendersHeadStart = milliseconds(100);

// At 30% loss, the peer misses all of them 4 times in a thousand million.
constexpr std::uint8_t kFins = 16;
constexpr Duration kFinGap = milliseconds(1);
constexpr Duration kFirstDrainGap = std::chrono::microseconds(100);
constexpr Duration kLongestDrainGap = milliseconds(2);

// A stream that stays stuck although the peer has answered since is losing its data, and may have been all through the
// silence before. One that got stuck only because the peer fell silent again starts afresh.
Duration out_of_reach(const ActiveSession& active, const LastOutage& silence, Duration stuck, Time now) {
  const bool vanishes = stuck >= kBlackHoleAfter && active.out.last_answered() > now - stuck;
  return vanishes ? now - silence.backdate(now - stuck) : stuck;
}

}  // namespace

void SessionTimers::run_timers(Time now) {
  shared_.liveness.run(now, *this);
  ActiveSession* active = nullptr;
  for (int i = 0; i < kSessionsInSlice && (active = active_sessions_.next_due(now)); ++i) on_timeout(*active, now);
  if (closing_ && now >= next_drain_) drain_and_close(now);
}

Time SessionTimers::next_deadline() const {
  return std::min({active_sessions_.next_deadline(), shared_.liveness.next_deadline(),
                   closing_ && lingering_peers() != 0 ? next_drain_ : kNever});
}

void SessionTimers::on_timeout(ActiveSession& active, Time now) {
  if (active.session->close_reason != Errc::ok) return;
  const Backoff::Growth growth =
      shared_.network.very_recent_loss() ? Backoff::Growth::gentle : Backoff::Growth::doubling;
  if (active.handshake_timer.expire(now, active.handshake_timer.or_steep(growth))) {
    if (active.fins_left != 0) {
      send_fin(active, now);
    } else {
      ++shared_.statistics.hellos_repeated;
      handshake_.repeat(active, now);
    }
  }
  if (active.session->usable()) {
    detect_black_hole(active, now);
    if (active.out.run_timers(now, shared_.lone_payload(active), shared_.network))
      shared_.trace(Incident::probe, active);
    if (active.in.run_timers(now, shared_.grants, shared_.network)) active.out.request_immediate_ack();
    // Meanwhile the repeated confirmation is the probe.
    if (active.is_urgent() && !active.shaking_hands()) shared_.ready_list.mark_ready(active);
    if (active_sessions_.reclaim(active, now)) return;
    if (!ActiveSessions::idle(active)) shared_.liveness.watch(active.peer, now);
  }
  active_sessions_.arm(active, now);
}

void SessionTimers::detect_black_hole(ActiveSession& active, Time now) {
  const Duration stuck = active.out.stuck_for(now);
  const bool retransmissions_fail = active.out.failed_retransmissions() >= kFailedRetransmissions;
  // The peer would fail the session over its own stuck data and tell us, unless it is paused or killed first.
  const Duration longest =
      std::max(out_of_reach(active, active.out_outage, stuck, now),
               out_of_reach(active, active.in_outage, active.in.stuck_for(now), now) - kSendersHeadStart);
  if (shared_.liveness.past_deadline(longest, now)) {
    const bool answers = now - active.out.last_answered() < std::max(stuck, active.in.stuck_for(now)) / 2;
    active_sessions_.abort(active.peer, answers ? Errc::path_drops_data : Errc::peer_unreachable);
  } else if (retransmissions_fail && stuck >= kBlackHoleAfter && active.packet_bytes > kSmallestPacketBytes) {
    const std::size_t guess = active.packet_bytes > kSafePacketBytes ? kSafePacketBytes : kSmallestPacketBytes;
    const auto known = shared_.provider.path_packet_bytes(shared_.peers.address_of(active.peer));
    active.packet_bytes = known && *known < active.packet_bytes ? std::max(*known, kSmallestPacketBytes) : guess;
    active.keep_until = now + kShrunkFor;
    active.out.forget_failed_retransmissions();
    ++shared_.statistics.mtu_reductions;
    shared_.trace(Incident::mtu_reductions, active, active.packet_bytes);
  } else if (now >= active.keep_until) {
    active.packet_bytes = active.session->packet_bytes;
  }
}

bool SessionTimers::needs(PeerIndex peer) const {
  const Session& session = *shared_.sessions.all().find(peer);
  if (session.state == Session::State::closed) return false;
  return (session.active != nullptr && !ActiveSessions::idle(*session.active)) || shared_.client.waiting_on(peer);
}

void SessionTimers::probe(PeerIndex peer, Time now) {
  const Session& session = shared_.sessions[peer];
  if (session.close_reason != Errc::ok) return;
  ActiveSession& active = active_sessions_.of(peer, now);
  if (session.usable()) active.out.request_immediate_ack();
  if (!session.usable() || active.shaking_hands()) {
    handshake_.repeat(active, now);
  } else {
    shared_.ready_list.mark_ready(active);
  }
  ++shared_.statistics.keepalives;
}

Liveness::Overloaded SessionTimers::overloaded(PeerIndex peer, Time now) const {
  using enum Liveness::Overloaded;
  const NetworkEstimates& network = shared_.network;
  const ActiveSession* active = network.in_crowd ? shared_.sessions.all().find(peer)->active : nullptr;
  if (active == nullptr) return no;
  if (active->out.overloaded()) return yes;
  if (!active->handshake_timer.behind_crowd() && !active->out.behind_crowd()) return no;
  return network.machines_slow(now) ? yes : perhaps;
}

void SessionTimers::give_up(PeerIndex peer, Time /*now*/) { active_sessions_.abort(peer, Errc::peer_unreachable); }

void SessionTimers::end(PeerIndex peer, Time now) {
  const Session& session = shared_.sessions[peer];
  const Errc reason = session.close_reason;
  const bool peer_knows = reason == Errc::closed || reason == Errc::peer_closed || reason == Errc::peer_exited ||
                          reason == Errc::session_reset;
  // If it can hear us, it need not wait for its own deadline.
  if (session.state == Session::State::open && !peer_knows) {
    Transmission(shared_, active_sessions_.of(peer, now), now).send_last(wire::AckRequest::reset);
  }
  active_sessions_.end_session(peer, reason);
}

void SessionTimers::begin_close() {
  if (std::exchange(closing_, true)) return;
  shared_.sessions.all().for_each([&](PeerIndex peer, const Session& session) {
    if (session.state != Session::State::closed) to_close_.push_back(peer);
  });
}

std::size_t SessionTimers::lingering_peers() const {
  return std::max<std::size_t>(shared_.sessions.live(),
                               shared_.packet_builder.empty() && !shared_.packet_builder.device_busy() ? 0 : 1);
}

void SessionTimers::drain_and_close(Time now) {
  // Checks thin out, since what is left after the first few waits for a slow peer.
  drain_gap_ = std::clamp(drain_gap_ * 5 / 4, kFirstDrainGap, kLongestDrainGap);
  next_drain_ = now + drain_gap_;
  int fins_in_slice = kSessionsInSlice / 2;
  std::erase_if(to_close_, [&](PeerIndex peer) {
    const Session& session = shared_.sessions[peer];
    if (session.state == Session::State::closed || session.close_reason != Errc::ok) return true;
    if (shared_.client.backlog(peer).bytes != 0 || fins_in_slice == 0) return false;
    if (session.state == Session::State::connecting) {
      active_sessions_.abort(peer, Errc::closed);
      return true;
    }
    // A session that has been quiet is owed nothing, and gets a FIN once, as a courtesy.
    const bool quiet = session.active == nullptr;
    ActiveSession& active = active_sessions_.of(peer, now);
    if (!active.out.idle()) {
      if (!std::exchange(active.final_ack_requested, true)) probe(peer, now);
      return false;
    }
    active.fins_left = quiet ? 1 : kFins;
    send_fin(active, now);
    --fins_in_slice;
    return true;
  });
}

void SessionTimers::send_fin(ActiveSession& active, Time now) {
  Transmission(shared_, active, now).send_last(wire::AckRequest::fin);
  if (--active.fins_left == 0) {
    active_sessions_.abort(active.peer, Errc::closed);
    return;
  }
  active.handshake_timer.answered();
  active.handshake_timer.start(now, active.out.rtt().pto() + kFinGap, shared_.network);
  active_sessions_.arm(active, now);
}

}  // namespace sennit::reliable
