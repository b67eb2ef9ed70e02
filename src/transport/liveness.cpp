#include "transport/liveness.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace sennit {
namespace {

using std::chrono::milliseconds;

// Ticks wrap, so a proof from 25 days ago would pass for one from the future. This is well beyond any deadline.
constexpr Duration kOldestProof = std::chrono::days(7);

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

void Liveness::watch(PeerIndex peer, Time now) {
  if (watching(peer)) return;
  now_ = now;
  proofs_[peer] = ticks(now);
  checks_.schedule(jittered(now + contract_.shortest_interval(), now), peer);
  ++watched_;
}

void Liveness::unwatch(PeerIndex peer) {
  SENNIT_ASSERT(watching(peer) && watched_ != 0);
  proofs_[peer] = kUnwatched;
  if (std::uint32_t* vouched = vouched_.find(peer)) *vouched = 0;
  if (--watched_ == 0) contract_.forget_machines();
}

bool Liveness::alive_at(PeerIndex peer, Time then) {
  if (!watching(peer) || then < now_ - kOldestProof) return false;
  if (between(proofs_[peer], ticks(then)) <= Duration::zero()) return false;
  proofs_[peer] = ticks(then);
  return true;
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
  return clock_.awake_between(best_proof(peer, time_of(proofs_[peer], now), now), now) - unread_;
}

void Liveness::run(Time now, Subject& subject) {
  contract_.mark_awake(now);
  if (now < checks_.next_deadline()) return;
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
  const Time own_proof = time_of(proofs_[peer], now);
  const Time proof = best_proof(peer, own_proof, now);
  if (past_deadline(proof, now)) {
    unwatch(peer);
    return subject.give_up(peer, now);
  }
  const RateContract::Evidence evidence{own_proof, proof, clock_.awake_between(proof, now) - unread_, unread_};
  contract_.join_roll_call(peer, now);
  Time due = contract_.keepalive_due(peer, evidence, now);
  const bool probes = due <= now && contract_.admit_keepalive(peer, evidence, now);
  if (due <= now) due = contract_.keepalive_due(peer, evidence, now);
  checks_.schedule(std::min(jittered(std::max(due, now + milliseconds(1)), now), now + deadline_ - evidence.silence),
                   peer);
  if (probes) subject.probe(peer, now);
}

}  // namespace sennit
