#include "transport/liveness.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace sennit {
namespace {

using std::chrono::milliseconds;

// So that a wall of due checks cannot keep the caller from its packets.
constexpr int kChecksPerRun = 64;
// Ticks wrap, so a proof from 25 days ago would pass for one from the future. This is well beyond any deadline.
constexpr Duration kOldestProof = std::chrono::days(7);

std::uint32_t ticks(Time time) {
  return static_cast<std::uint32_t>(std::chrono::duration_cast<milliseconds>(time.time_since_epoch()).count()) | 1U;
}

Duration between(std::uint32_t earlier, std::uint32_t later) {
  return milliseconds(static_cast<std::int32_t>(later - earlier));
}

/// The start of the two milliseconds that the ticks stand for.
Time time_of(std::uint32_t then, Time now) {
  using Pairs = std::chrono::duration<std::int64_t, std::ratio<2, 1000>>;
  return Time(std::chrono::floor<Pairs>(now.time_since_epoch())) - between(then, ticks(now));
}

}  // namespace

void Liveness::watch(PeerIndex peer, Time now) {
  if (watching(peer)) return;
  now_ = now;
  proofs_[peer] = ticks(now);
  checks_.schedule(jittered(now + contract_.least_keepalive_interval(), now), {peer, ticks(now)});
  ++watched_;
}

void Liveness::unwatch(PeerIndex peer) {
  SENNIT_ASSERT(watching(peer) && watched_ != 0);
  proofs_[peer] = kUnwatched;
  --watched_;
}

bool Liveness::alive_at(PeerIndex peer, Time then) {
  if (!watching(peer) || then < now_ - kOldestProof) return false;
  if (between(proofs_[peer], ticks(then)) <= Duration::zero()) return false;
  proofs_[peer] = ticks(then);
  return true;
}

Duration Liveness::silence(PeerIndex peer, Time now) const {
  return watching(peer) ? between(*proofs_.find(peer), ticks(now)) : Duration::zero();
}

void Liveness::run(Time now, Subject& subject) {
  if (now < checks_.next_deadline()) return;
  now_ = now;
  clock_.timers_ran(checks_.next_deadline(), now);
  for (int i = 0; i < kChecksPerRun; ++i) {
    const auto due = checks_.pop_due(now);
    if (!due) break;
    check(*due, now, subject);
  }
}

void Liveness::check(const Check& check, Time now, Subject& subject) {
  const PeerIndex peer = check.peer;
  if (!subject.needs(peer)) return unwatch(peer);
  const Time own_proof = time_of(proofs_[peer], now);
  const Time proof = std::max({own_proof, time_of(check.proof, now), contract_.vouched_until(peer, own_proof, now)});
  if (past_deadline(proof, now)) {
    unwatch(peer);
    return subject.give_up(peer, now);
  }
  const RateContract::Evidence evidence{own_proof, proof, clock_.awake_between(proof, now)};
  Time due = contract_.keepalive_due(peer, evidence, watched_, now);
  const bool probes = due <= now;
  if (probes) {
    contract_.sent_keepalive(peer, evidence, now);
    due = contract_.keepalive_due(peer, evidence, watched_, now);
  }
  const Time verdict = now + deadline_ - evidence.silence;
  checks_.schedule(std::min(jittered(std::max(due, now + milliseconds(1)), now), verdict), {peer, ticks(proof)});
  if (probes) subject.probe(peer, now);
}

}  // namespace sennit
