#include "reliable/session/active_sessions.hpp"

namespace sennit::reliable {
namespace {

using std::chrono::milliseconds;

// An active session that is kept keeps its pre-granted credit, so the next step of a job starts at once. Of hundreds,
// few will be back.
constexpr Duration kLinger = milliseconds(50);
constexpr int kLagsInStep = 8;  // Where answers lag, so do steps.
constexpr Duration kLingerAmongMany = milliseconds(2);

// They wrap after 497 days.
using Ticks = std::chrono::duration<std::uint32_t, std::centi>;

std::uint32_t ticks_of(Time time) { return std::chrono::duration_cast<Ticks>(time.time_since_epoch()).count(); }

}  // namespace

ActiveSession& ActiveSessions::of(PeerIndex peer, Time now) {
  Session& session = shared_.sessions[peer];
  if (session.active != nullptr) [[likely]] {
    return *session.active;
  }
  shared_.liveness.watch(peer, now);
  ActiveSession& active = pool_.take();
  active.peer = peer;
  active.session = &session;
  active.ids = shared_.sessions.ids_of(session);
  active.last_packet_at = now;
  if (shared_.cipher) {
    active.next_packet_number = shared_.cipher->first_unused_number();
    active.replay_window = wire::ReplayWindow(shared_.sessions.replay_floor(peer));
  }
  session.active = &active;
  rewind(active, now);
  active.out.set_withheld(dormant(peer, now) && !shared_.network.fixed_policy);
  arm(active, now);
  return active;
}

bool ActiveSessions::dormant(PeerIndex peer, Time now) const {
  const Session& session = shared_.sessions[peer];
  if (session.state != Session::State::open || (session.active != nullptr && session.active->heard)) return false;
  const std::uint32_t* heard = last_heard_.find(peer);
  return heard != nullptr && Ticks(ticks_of(now) - *heard) > shared_.options.settings.peer_timeout / 2;
}

void ActiveSessions::rewind(ActiveSession& active, Time now) {
  active.packet_bytes = active.session->packet_bytes;
  active.predicted_until = {};
  active.out = SendState(active.session->sent, shared_.network, now);
  active.in = ReceiveState(active.peer, active.session->received);
}

bool ActiveSessions::idle(const ActiveSession& active) {
  return active.out.finished() && active.in.idle() && !active.handshake_timer.running() && !active.confirming &&
         !ReadyList::lists(active);
}

Time ActiveSessions::reclaim_at(const ActiveSession& active) const {
  const Duration linger = kLinger + kLagsInStep * shared_.network.ack_latency.allowance();
  return std::max(active.keep_until, active.last_packet_at + (many() ? kLingerAmongMany : linger));
}

bool ActiveSessions::reclaim(ActiveSession& active, Time now) {
  if (now < reclaim_at(active) || !idle(active)) return false;
  if (active.heard) last_heard_[active.peer] = ticks_of(active.last_packet_at);
  active.session->sent = active.out.sent();
  active.session->received = active.in.reassembly.in_order();
  if (shared_.cipher) shared_.sessions.replay_floor(active.peer) = active.replay_window.next();
  give_back(active);
  pool_.trim();
  return true;
}

void ActiveSessions::give_back(ActiveSession& active) {
  shared_.ready_list.forget(active);
  shared_.grants.forget(active.in.credit);
  active.in.reassembly.drop_waiting(shared_.pages);
  active.session->active = nullptr;
  active = {};
  pool_.give_back(active);
}

void ActiveSessions::arm(ActiveSession& active, Time now) {
  const Time reclaim = reclaim_at(active);
  // An entry that an earlier one overtakes stays in the heap until its time, so a busy session's are never far ahead.
  const Time latest = now + std::clamp(now - active.last_packet_at, kLinger, 20 * kLinger);
  const Time due = std::min({active.out.next_deadline(), active.in.next_deadline(), active.handshake_timer.deadline(),
                             reclaim > now ? reclaim : kNever, latest});
  if (due >= active.timer_at) return;
  timers_.schedule(due, active.peer);
  active.timer_at = due;
}

ActiveSession* ActiveSessions::next_due(Time now) {
  while (const auto peer = timers_.pop_due(now)) {
    ActiveSession* active = shared_.sessions[*peer].active;
    if (active == nullptr || active->timer_at > now) continue;
    active->timer_at = kNever;
    return active;
  }
  return nullptr;
}

void ActiveSessions::abort(PeerIndex peer, Errc reason) {
  Session& session = shared_.sessions[peer];
  if (session.close_reason != Errc::ok) return;
  aborted_.push_back(peer);
  session.close_reason = reason;
}

std::optional<PeerIndex> ActiveSessions::next_aborted() {
  while (!aborted_.empty()) {
    const PeerIndex peer = aborted_.back();
    aborted_.pop_back();
    if (shared_.sessions[peer].close_reason != Errc::ok) return peer;
  }
  return std::nullopt;
}

SendStream ActiveSessions::forget_session(PeerIndex peer, Time now) {
  SendStream stream;
  if (ActiveSession* active = shared_.sessions[peer].active) {
    stream = active->out.stream;
    give_back(*active);
  }
  shared_.sessions.close(peer);
  shared_.liveness.contract().forget(peer);
  shared_.paths.session_ended(shared_.peers.address_of(peer), now);
  return stream;
}

void ActiveSessions::end_session(PeerIndex peer, Errc reason, Time now) {
  const bool existed = shared_.sessions[peer].state != Session::State::closed;
  if (existed && reason != Errc::closed && reason != Errc::peer_closed) ++shared_.statistics.sessions_failed;
  SendStream stream = forget_session(peer, now);
  shared_.client.session_ended(peer, reason);
  stream.acknowledge(stream.end(), shared_.records,
                     [&](const SentRecord& record) { shared_.device_buffers.retire(record); });
}

}  // namespace sennit::reliable
