#include "transport/liveness.hpp"

#include <algorithm>

namespace sennit {
namespace {

using std::chrono::milliseconds;

// So that a wall of due checks cannot keep the caller from its packets.
constexpr int kChecksPerRun = 64;
constexpr int kProbesInLastStretch = 43;  // And a third more, by the jitter.
// Ticks wrap, so a proof from 25 days ago would pass for one from the future. This is well beyond any deadline.
constexpr Duration kOldestProof = std::chrono::days(7);

std::uint32_t ticks(Time time) {
  return static_cast<std::uint32_t>(std::chrono::duration_cast<milliseconds>(time.time_since_epoch()).count()) | 1U;
}

Duration between(std::uint32_t earlier, std::uint32_t later) {
  return milliseconds(static_cast<std::int32_t>(later - earlier));
}

}  // namespace

void Liveness::watch(PeerIndex peer, Time now) {
  if (watching(peer)) return;
  now_ = now;
  proofs_[peer] = ticks(now);
  checks_.schedule(now + random_.between(quiet_period() * 3 / 4, quiet_period()), peer);
}

void Liveness::alive_at(PeerIndex peer, Time then) {
  if (!watching(peer) || then < now_ - kOldestProof) return;
  if (between(proofs_[peer], ticks(then)) > Duration::zero()) proofs_[peer] = ticks(then);
}

Duration Liveness::silence(PeerIndex peer, Time now) const {
  return watching(peer) ? between(*proofs_.find(peer), ticks(now)) : Duration::zero();
}

void Liveness::run(Time now, Subject& subject) {
  if (now < checks_.next_deadline()) return;
  now_ = now;
  clock_.timers_ran(checks_.next_deadline(), now);
  for (int i = 0; i < kChecksPerRun; ++i) {
    const auto peer = checks_.pop_due(now);
    if (!peer) break;
    check(*peer, now, subject);
  }
}

bool Liveness::past_deadline(Duration trouble, Time now) const {
  return trouble >= deadline_ && clock_.awake_between(now - trouble, now) >= deadline_;
}

void Liveness::check(PeerIndex peer, Time now, Subject& subject) {
  const Duration silence = between(proofs_[peer], ticks(now));
  const Overloaded overloaded = subject.overloaded(peer, now);
  const Duration quiet = overloaded == Overloaded::yes ? deadline_ / 4 : quiet_period();
  if (!subject.needs(peer)) {
    proofs_[peer] = kUnwatched;
  } else if (silence < quiet * 3 / 4) {
    checks_.schedule(now - silence + random_.between(quiet * 3 / 4, quiet) + milliseconds(2), peer);
  } else if (past_deadline(silence, now)) {
    proofs_[peer] = kUnwatched;
    subject.give_up(peer, now);
  } else {
    checks_.schedule(now + gap_after(clock_.awake_between(now - silence, now), overloaded), peer);
    subject.probe(peer, now);
  }
}

// At 30% loss half of all probes go unanswered, so a last stretch before the deadline holds about 50.
//
// Two cuts of under 5 s can use up the deadline only if the lull between them ends after 3.5 s of silence. So even a
// overloaded peer is probed just before then, and from then on so often that no lull of a second is missed.
Duration Liveness::gap_after(Duration silence, Overloaded overloaded) {
  const auto up_to = [&](Duration gap) { return random_.between(gap / 2, gap); };
  const Duration last_stretch = deadline_ / (overloaded == Overloaded::yes ? 6 : 3);
  const Duration until_last_stretch = deadline_ - last_stretch - silence;
  if (until_last_stretch <= Duration::zero()) return up_to(last_stretch / kProbesInLastStretch);
  const Duration usual = up_to(deadline_ / 32);
  if (overloaded == Overloaded::no) return usual;
  if (overloaded == Overloaded::perhaps) return std::max(deadline_ * 3 / 10 - silence, usual);
  const Duration sparing = std::max(deadline_ * 2 / 5 - silence - usual / 2, deadline_ / 9);
  return std::max(std::min(sparing, until_last_stretch), usual);
}

}  // namespace sennit
