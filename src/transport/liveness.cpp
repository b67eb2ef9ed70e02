#include "transport/liveness.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace sennit {
namespace {

using std::chrono::milliseconds;

// Ticks wrap, so a proof from 25 days ago would pass for one from the future. This is well beyond any deadline.
constexpr Duration kOldestProof = std::chrono::days(7);

// Timestamps on the wire are rounded down, by less than this.
constexpr Duration kResolution = std::chrono::microseconds(1);

// These go with the default deadline, and scale with any other. journal/bugs/own_pause_delays_error.md derives them.
constexpr Duration kDefaultDeadline = milliseconds(8500);
constexpr Duration kBound = milliseconds(10'000);  // Of promise P4.
constexpr Duration kLatestError = milliseconds(9750);
constexpr Duration kListenAfterShortPause = milliseconds(1500);
constexpr Duration kLongestListening = milliseconds(1750);  // After a short pause. P4 allows 2 s.
constexpr Duration kListenAfterLongPause = milliseconds(5500);

std::uint32_t ticks(Time time) {
  return static_cast<std::uint32_t>(std::chrono::duration_cast<milliseconds>(time.time_since_epoch()).count()) | 1U;
}

Duration between(std::uint32_t earlier, std::uint32_t later) {
  return milliseconds(static_cast<std::int32_t>(later - earlier));
}

/// Converts a proof from ticks back to a time, rounded down to a multiple of two milliseconds.
Time time_of(std::uint32_t then, Time now) {
  using Pairs = std::chrono::duration<std::int64_t, std::ratio<2, 1000>>;
  return Time(std::chrono::floor<Pairs>(now.time_since_epoch())) - between(then, ticks(now));
}

}  // namespace

Liveness::Liveness(Duration deadline, std::uint64_t seed, RateContract::Setting setting)
    : deadline_(deadline),
      short_silence_(scaled(kLatestError) - deadline),
      contract_(deadline, std::move(setting)),
      random_(seed) {}

void Liveness::watch(PeerIndex peer, Time now) {
  if (watching(peer)) return;
  now_ = now;
  if (watched_ == 0) clock_.running(now);
  proofs_[peer] = ticks(now);
  checks_.schedule(jittered(now + contract_.shortest_interval(), now), peer);
  ++watched_;
}

void Liveness::unwatch(PeerIndex peer) {
  SENNIT_ASSERT(watching(peer) && watched_ != 0);
  proofs_[peer] = kUnwatched;
  if (std::uint32_t* vouched = vouched_.find(peer)) *vouched = 0;
  unconfirmed_.erase(peer);
  opened_late_.erase(peer);
  if (--watched_ == 0) contract_.forget_machines();
}

void Liveness::alive_at(PeerIndex peer, Time then) {
  if (const Unconfirmed* lone = unconfirmed(peer); lone != nullptr && then + kResolution >= lone->answered)
    unconfirmed_.erase(peer);
  advance(peer, then);
}

bool Liveness::answered(PeerIndex peer, Time then, bool padded, Time now, Streams streams) {
  // One that brings no news is a copy, or was overtaken.
  contract_.answered(peer, then, padded && (is_news(peer, then) || !watching(peer)), now);
  const bool lacks_data = streams.stuck_since <= then, was_only_queued = streams.moving_since <= then && !lacks_data;
  // Where one answer may take most of the deadline, and data may be lost for as long, any answer must do.
  if (was_only_queued || contract_.may_be_overloaded(peer)) {
    unconfirmed_.erase(peer);
    advance(peer, then);
    return false;
  }
  const Unconfirmed* lone = unconfirmed(peer);
  const Time silent_since = lone != nullptr ? lone->answered : now - silence(peer, now);
  const bool is_new_exchange = lone != nullptr ? then + kResolution >= lone->answered : is_news(peer, then);
  lacks_data ? advance(peer, streams.stuck_since) : alive_at(peer, then);
  if (!is_new_exchange || now - silent_since <= short_silence_) return false;
  unconfirmed_.try_emplace(peer, Unconfirmed{.since = silent_since}).first->second.answered = now;
  return true;
}

void Liveness::opened(PeerIndex peer, Time now) {
  if (silence(peer, now) > short_silence_) opened_late_[peer] = now;
}

Time Liveness::last_sign(PeerIndex peer, const Subject& subject) const {
  const auto opened = opened_late_.find(peer);
  return std::max(subject.found_at(peer).value_or(Time::min()),
                  opened != opened_late_.end() ? opened->second : Time::min());
}

const Liveness::Unconfirmed* Liveness::unconfirmed(PeerIndex peer) const {
  const auto found = unconfirmed_.find(peer);
  return found != unconfirmed_.end() ? &found->second : nullptr;
}

void Liveness::advance(PeerIndex peer, Time then) {
  if (is_news(peer, then)) proofs_[peer] = ticks(then);
}

bool Liveness::is_news(PeerIndex peer, Time then) const {
  return watching(peer) && then >= now_ - kOldestProof && between(*proofs_.find(peer), ticks(then)) > Duration::zero();
}

void Liveness::vouch(PeerIndex peer, Time then, Time now) {
  if (!watching(peer)) return;
  then = std::min(then, contract_.vouching_ends(peer, time_of(proofs_[peer], now), now));
  if (between(proofs_[peer], ticks(then)) <= Duration::zero()) return;
  std::uint32_t& vouched = vouched_[peer];
  if (vouched == 0 || between(vouched, ticks(then)) > Duration::zero()) vouched = ticks(then);
}

Time Liveness::best_proof(PeerIndex peer, Time own_proof, Time now) {
  if (const Time shared = contract_.neighbours_proof(peer, now); shared > own_proof) vouch(peer, shared, now);
  std::uint32_t* vouched = vouched_.find(peer);
  if (vouched == nullptr || *vouched == 0) return own_proof;
  const Time then = time_of(*vouched, now);
  if (then <= own_proof) *vouched = 0;  // Before it wraps.
  return std::max(own_proof, then);
}

Duration Liveness::silence(PeerIndex peer, Time now) const {
  return watching(peer) ? between(*proofs_.find(peer), ticks(now)) : Duration::zero();
}

Duration Liveness::time_against(PeerIndex peer, Time now) {
  if (!watching(peer)) return Duration::zero();
  const Time own_proof = time_of(proofs_[peer], now);
  return deadline_ -
         std::min(time_left(peer, best_proof(peer, own_proof, now), now), time_left_for_port(peer, own_proof, now));
}

bool Liveness::is_overdue(PeerIndex peer, Time now) {
  return silence(peer, now) >= deadline_ && now - best_proof(peer, time_of(proofs_[peer], now), now) >= deadline_;
}

// A proof is due within the longest interval, and a second such interval allows for loss.
bool Liveness::missing_since_pause(PeerIndex peer, Time now) {
  return clock_.woke_since(now - silence(peer, now), Duration::zero()) &&
         time_against(peer, now) > 2 * contract_.longest_interval();
}

Duration Liveness::scaled(Duration span) const {
  return std::chrono::duration_cast<Duration>(span * (1.0 * deadline_ / kDefaultDeadline));
}

Duration Liveness::time_left_at_most(Time then, Time now) const {
  const Time woke = clock_.woke_since(then, Duration::zero()).value_or(then);
  const Duration listening =
      std::min(woke + scaled(kLongestListening) - now, scaled(kLatestError) - clock_.awake_between(then, now));
  return std::max(time_left(then, now), unread_ + std::max(then + scaled(kLatestError) - now, listening));
}

// A lone answer puts the error off only as far as the promised bound allows.
Duration Liveness::time_left(PeerIndex peer, Time proof, Time now) const {
  const Duration left = time_left(proof, now);
  const Unconfirmed* lone = unconfirmed(peer);
  return lone != nullptr ? std::min(left, time_left_at_most(lone->since, now)) : left;
}

// So do neighbours' proofs, of a peer that answers them and not us.
Duration Liveness::time_left_for_port(PeerIndex peer, Time own_proof, Time now) const {
  const Time since = contract_.singled_out_since(peer);
  return since != kNever && since >= own_proof ? time_left_at_most(since, now) : Duration::max();
}

// Our own pauses put the error off only as far as the promised bound allows, but a process that has just woken listens
// first. One that slept beyond the bound listens for longer, since its whole job may have been suspended, and wake
// raggedly. The time awake is limited however many pauses there are, so a process that only runs briefly gets errors
// too.
Duration Liveness::time_left(Time then, Time now) const {
  const Duration awake = clock_.awake_between(then, now);
  const auto listening = [&](Duration pause, Duration span, Duration in_all) {
    const std::optional<Time> woke = clock_.woke_since(then, pause);
    return woke ? std::min(*woke + span - now, in_all - awake) : Duration::min();
  };
  const Duration after_long_pause = scaled(kListenAfterLongPause);
  return unread_ + std::max({std::min(deadline_ - awake, scaled(kLatestError) - (now - then)),
                             listening(Duration::zero(), scaled(kListenAfterShortPause), deadline_),
                             listening(scaled(kBound), after_long_pause, deadline_ + after_long_pause)});
}

void Liveness::run(Time now, Subject& subject) {
  contract_.mark_awake(now);
  if (now < checks_.next_deadline()) return clock_.running(now);
  now_ = now;
  contract_.note_activity(now);
  clock_.timers_ran(checks_.next_deadline(), now);
  for (int i = 0; i < kPeersInSlice; ++i) {
    const auto due = checks_.pop_due(now);
    if (!due) break;
    check(*due, now, subject);
  }
}

void Liveness::check(PeerIndex peer, Time now, Subject& subject) {
  SENNIT_ASSERT(watching(peer));
  if (!subject.needs(peer)) return unwatch(peer);
  contract_.heed_neighbours(peer, now);
  const Time own_proof = time_of(proofs_[peer], now);
  const Time proof = best_proof(peer, own_proof, now);
  Duration left = time_left(peer, proof, now);
  RateContract::Evidence evidence{own_proof, proof, deadline_ - left, unread_};
  // The retries go on until a lone answer is confirmed.
  if (const Unconfirmed* lone = unconfirmed(peer)) {
    evidence.own_proof = evidence.proof = lone->since;
    evidence.just_answered = now - lone->answered < deadline_ / 8;
  }
  contract_.check_port(peer, evidence, now);
  left = std::min(left, time_left_for_port(peer, own_proof, now));
  // A response to a search, or a small hello, says nothing of data, so it too puts the error off only as far as the
  // bound allows. So does a queue, in which an answer may be standing.
  if (left <= Duration::zero()) {
    const Time since = std::max(last_sign(peer, subject), evidence.proof + contract_.queueing_delay(peer, now));
    left = std::min(
        {time_left(since, now), time_left_at_most(evidence.proof, now), time_left_for_port(peer, own_proof, now)});
  }
  if (left <= Duration::zero()) {
    unwatch(peer);
    return subject.give_up(peer, now);
  }
  contract_.join_roll_call(peer, now);
  Time due = contract_.keepalive_due(peer, evidence, now);
  const bool probes = due <= now && contract_.admit_keepalive(peer, evidence, now);
  if (due <= now) due = contract_.keepalive_due(peer, evidence, now);
  due = std::min(due, contract_.port_review_due(peer, now));
  checks_.schedule(std::min(jittered(std::max(due, now + milliseconds(1)), now), now + left), peer);
  if (probes) subject.probe(peer, now);
}

}  // namespace sennit
