#include "reliable/session/active_sessions.hpp"

#include "base/assert.hpp"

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

/// So that the sessions of a gather are looked at in a few wake-ups.
Time rounded_up(Time time) { return time + (kLingerAmongMany - time.time_since_epoch() % kLingerAmongMany); }

Time own_deadline(const ActiveSession& active) {
  return std::min({active.out.next_deadline(), active.in.next_deadline(), active.handshake_timer.deadline()});
}

std::uint32_t ticks_of(Time time) { return std::chrono::duration_cast<Ticks>(time.time_since_epoch()).count(); }

}  // namespace

ActiveSession& ActiveSessions::of(PeerIndex peer, Time now) {
  Session& session = sessions_[peer];
  if (session.active != nullptr) [[likely]] {
    return *session.active;
  }
  PacketProtection::State protection = protection_.resume(session);  // It may run out of memory.
  liveness_.watch(peer, now);
  ActiveSession& active = pool_.take();
  SENNIT_ASSERT(active.session == nullptr && !ReadyList::lists(active));
  active.peer = peer;
  active.address = &sessions_.address_of(peer);
  active.session = &session;
  active.ids = sessions_.ids_of(session);
  active.note_packet(now);
  active.protection = std::move(protection);
  session.active = &active;
  rewind(active, now);
  active.out.set_withheld(dormant(peer, now));
  arm(active, now);
  return active;
}

ActiveSession& ActiveSessions::open(PeerIndex peer, const wire::Hello& hello, Time now) {
  sessions_.open(peer, hello);
  ActiveSession* lent = sessions_[peer].active;
  protection_.restart(sessions_[peer], lent != nullptr ? &lent->protection : nullptr);
  return of(peer, now);
}

void ActiveSessions::call_back(Time now) {
  // Half of the places are left for newcomers, and for those that have been served and are about to be reclaimed.
  while (grants_.waiting() <= most_waiters_ / 2) {
    const auto request = grants_.turned_away().take_first();
    if (!request) return;
    if (sessions_[request->peer].usable()) of(request->peer, now).in.invite(request->bytes, grants_);
  }
}

bool ActiveSessions::dormant(PeerIndex peer, Time now) const {
  const Session& session = sessions_[peer];
  if (session.state != Session::State::open || (session.active != nullptr && session.active->heard_at_)) return false;
  const std::uint32_t* heard = last_heard_.find(peer);
  return heard != nullptr && Ticks(ticks_of(now) - *heard) > dormant_after();
}

bool ActiveSessions::has_recent_echo(const ActiveSession& active, Time now) const {
  const wire::Timestamp echo = active.out.highest_echo();
  return echo != 0 && now - wire::time_of(echo) < dormant_after();
}

bool ActiveSessions::stays_dormant(const ActiveSession& active, Time now) const {
  return dormant(active.peer, now) && !has_recent_echo(active, now);
}

void ActiveSessions::rewind(ActiveSession& active, Time now) {
  SENNIT_ASSERT(active.out.stream.record_count() == 0 && active.in.reassembly.ranges().empty());
  active.mtu.start(mtu_cache_.packet_bytes(*active.address, active.session->packet_bytes, now),
                   protection_.overhead_bytes());
  active.prediction.withdraw();
  active.out = SendState(active.session->sent, network_, jitter_, now);
  active.in = ReceiveState(active.peer, active.session->received, network_, jitter_);
}

void ActiveSessions::path_shrank(const Address& to, Time now) {
  const std::uint16_t bytes = mtu_cache_.ask_provider(to, now);
  if (bytes == 0) return;
  for_each([&](ActiveSession& active) {
    if (active.address->ip == to.ip) active.mtu.limit(bytes);
  });
}

bool ActiveSessions::idle(const ActiveSession& active) {
  return active.out.finished() && active.in.idle() && !active.handshake_timer.running() &&
         !active.confirmation.pending() && !ReadyList::lists(active);
}

Time ActiveSessions::reclaim_at(const ActiveSession& active) const {
  const Duration linger = kLinger + kLagsInStep * network_.ack_allowance();
  // A session cannot become dormant while it keeps an object that has heard the peer.
  const Time dormant = active.heard_at_.value_or(active.last_packet_at_) + dormant_after();
  const Time rounded = rounded_up(active.last_packet_at_ + (many() ? kLingerAmongMany : linger));
  return std::max(std::min(active.mtu.shrunk_until(), dormant),
                  std::min(rounded, active.last_packet_at_ + dormant_after()));
}

bool ActiveSessions::reclaim(ActiveSession& active, Time now) {
  if (now < reclaim_at(active) || !idle(active)) return false;
  if (active.heard_at_) last_heard_[active.peer] = ticks_of(*active.heard_at_);
  SENNIT_ASSERT(active.out.stream.record_count() == 0 && active.out.loss_detector.empty());
  active.session->sent = active.out.sent();
  active.session->received = active.in.reassembly.in_order();
  give_back(active);
  pool_.trim();
  // A hub is seldom quite idle. But the queue for grants may point to sessions that have been given back.
  if (grants_.waiting() == 0) pool_.shrink(most_waiters_ / 32);
  return true;
}

void ActiveSessions::give_back(ActiveSession& active) {
  SENNIT_ASSERT(active.session != nullptr && active.session->active == &active);
  ready_list_.forget(active);
  grants_.forget(active.in.credit);
  active.in.reassembly.drop_waiting(pages_);
  PacketProtection::suspend(*active.session, active.protection);
  active = {};
  pool_.give_back(active);
}

void ActiveSessions::arm(ActiveSession& active, Time now) {
  SENNIT_ASSERT(active.session != nullptr);
  const Time reclaim = reclaim_at(active);
  // An entry that an earlier one overtakes stays in the heap until its time, so a busy session's are never far ahead.
  const Time latest = rounded_up(now + std::clamp(now - active.last_packet_at_, kLinger, 20 * kLinger));
  const Time due = std::min({own_deadline(active), reclaim > now ? reclaim : kNever, latest});
  if (due >= active.timer_at_) return;
  timers_.schedule(due, active.peer);
  active.timer_at_ = due;
}

void ActiveSessions::skip_needless_timers() {
  while (const auto peer = timers_.next()) {
    const Time at = timers_.next_deadline();
    ActiveSession* active = sessions_[*peer].active;
    const bool counts = active != nullptr && active->timer_at_ <= at;
    // Black holes are looked for at these times, and prompt ACKs may keep every timer from running out.
    if (counts && (own_deadline(*active) <= at || active->out.retransmissions_keep_failing() ||
                   (idle(*active) ? reclaim_at(*active) : active->last_packet_at_ + kLinger) <= at))
      return;
    timers_.pop_due(at);
    if (!counts) continue;
    active->timer_at_ = kNever;
    arm(*active, at);
  }
}

ActiveSession* ActiveSessions::next_due(Time now) {
  while (const auto peer = timers_.pop_due(now)) {
    ActiveSession* active = sessions_[*peer].active;
    if (active == nullptr || active->timer_at_ > now) continue;
    active->timer_at_ = kNever;
    return active;
  }
  return nullptr;
}

}  // namespace sennit::reliable
