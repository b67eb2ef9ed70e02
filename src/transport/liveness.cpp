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
constexpr Duration kBound = milliseconds(10'000);   // Of promise P4.
constexpr Duration kHarmless = milliseconds(5000);  // A shorter outage must fail nothing.
constexpr Duration kLatestError = milliseconds(9750);
constexpr Duration kListenAfterShortPause = milliseconds(1500);
constexpr Duration kLongestListening = milliseconds(1750);  // After a short pause. P4 allows 2 s.
constexpr Duration kListenAfterLongPause = milliseconds(5500);
// If no more of a silence is left uncounted, the longest harmless outage still leaves time to listen within the bound.
constexpr Duration kMostUncounted = milliseconds(2500);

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

Liveness::Liveness(Duration deadline, std::uint64_t seed, WordOf word_of)
    : deadline_(deadline),
      short_silence_(scaled(kLatestError) - deadline),
      word_of_(std::move(word_of)),
      random_(seed) {}

void Liveness::watch(PeerIndex peer, Time now) {
  if (watching(peer)) return;
  now_ = now;
  if (watched_ == 0) clock_.running(now);
  proofs_[peer] = ticks(now);
  checks_.schedule(jittered(now + interval(), now), peer);
  ++watched_;
}

void Liveness::unwatch(PeerIndex peer) {
  SENNIT_ASSERT(watching(peer) && watched_ != 0);
  proofs_[peer] = kUnwatched;
  hearsay_.reset(peer);
  unconfirmed_.erase(peer);
  opened_late_.erase(peer);
  --watched_;
}

void Liveness::alive_at(PeerIndex peer, Time then) {
  const Unconfirmed* lone = unconfirmed(peer);
  if (lone != nullptr ? then + kResolution >= lone->answered : is_news(peer, then)) close_question(peer);
  advance(peer, then);
}

void Liveness::took_old_packet(PeerIndex peer, Time sent, Time now) {
  watch(peer, now);
  if (silence(peer, now) != Duration::zero()) return;
  read_late(kNever, now);
  const Time since = std::max(sent, now - clock_.stopped_since(sent) - longest_unchecked());
  if (now - since <= short_silence_) return;
  Unconfirmed& lone = unconfirmed_.try_emplace(peer, Unconfirmed{.since = since, .answered = now}).first->second;
  lone.since = std::max(lone.since, since);
}

void Liveness::close_question(PeerIndex peer) {
  unconfirmed_.erase(peer);
  if (Hearsay* hearsay = hearsay_.find(peer)) hearsay->limit = 0;
}

Time Liveness::unanswered_since(PeerIndex peer, Time now) const {
  const Hearsay* hearsay = hearsay_.find(peer);
  return hearsay != nullptr && hearsay->limit != 0 ? std::max(own_proof(peer, now), time_of(hearsay->limit, now)) : now;
}

Time Liveness::vouched_for(PeerIndex peer, Time now) const {
  const Hearsay* hearsay = hearsay_.find(peer);
  if (hearsay == nullptr || hearsay->alive_at == 0) return Time::min();
  return std::min(time_of(hearsay->alive_at, now), unanswered_since(peer, now));
}

bool Liveness::answered(PeerIndex peer, Time then, Time now, Streams streams, Time arrived) {
  const bool lacks_data = streams.stuck_since <= then, was_only_queued = streams.moving_since <= then && !lacks_data;
  const Unconfirmed* lone = unconfirmed(peer);
  const Time silent_since =
      lone != nullptr ? std::max(lone->answered, vouched_for(peer, now)) : unanswered_since(peer, now);
  const bool is_new_exchange = lone != nullptr ? then + kResolution >= lone->answered : is_news(peer, then);
  const bool is_lone = !was_only_queued && is_new_exchange && std::min(arrived, now) - silent_since > short_silence_;
  if (is_lone) {
    if (!lacks_data) unconfirmed_.erase(peer);
    unconfirmed_.try_emplace(peer, Unconfirmed{.since = silent_since}).first->second.answered = now;
  } else if (was_only_queued || (is_new_exchange && !lacks_data)) {
    close_question(peer);
  }
  advance(peer, lacks_data ? streams.stuck_since : then);
  return is_lone;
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

Time Liveness::own_proof(PeerIndex peer, Time now) const { return time_of(*proofs_.find(peer), now); }

Liveness::Evidence Liveness::evidence_of(PeerIndex peer, Time now) {
  const Time own = own_proof(peer, now);
  if (!word_of_ || now - own < interval()) return {own};
  Hearsay& hearsay = hearsay_[peer];
  const std::optional<Word> word = word_of_(peer, now);
  // A word is kept, since its machine stops speaking of a peer once that has a successor.
  const Time before = hearsay.alive_at != 0 ? time_of(hearsay.alive_at, now) : own;
  const Time alive_at = word ? std::min(word->alive_at, word->counts_until) : before;
  hearsay.alive_at = alive_at > own ? ticks(alive_at) : 0;
  if (word && hearsay.limit != 0 && between(ticks(before), ticks(alive_at)) > Duration::zero()) {
    judge_overload(peer, now);
    // Our questions may be standing in the queue that has held this word up.
    if (now - word->alive_at > scaled(kMostUncounted)) hearsay.in_overload = 1;
  } else if (word && word->heard && hearsay.limit != 0 && !hearsay.in_overload) {
    judge_overload(peer, now);
  }
  const Time proof = std::max(own, hearsay.limit != 0 ? std::min(alive_at, time_of(hearsay.limit, now)) : alive_at);
  if (!word || now - word->alive_at > deadline_ / 3) return {proof};
  // A port seems blocked for a moment whenever a ping is lost.
  const Time since = hearsay.limit != 0 ? time_of(hearsay.opened_at, now) : proof + deadline_ / 4;
  return {proof, word->alive_at > since};
}

Duration Liveness::silence(PeerIndex peer, Time now) const {
  return watching(peer) ? between(*proofs_.find(peer), ticks(now)) : Duration::zero();
}

Duration Liveness::time_against(PeerIndex peer, Time now) {
  if (!watching(peer)) return Duration::zero();
  return deadline_ - time_left(peer, evidence_of(peer, now).proof, now);
}

Duration Liveness::unexcused_silence(PeerIndex peer, Time now) {
  return watching(peer) ? std::max(time_against(peer, now), now - evidence_of(peer, now).proof) : Duration::zero();
}

bool Liveness::is_overdue(PeerIndex peer, Time now) {
  return silence(peer, now) >= deadline_ && now - evidence_of(peer, now).proof >= deadline_;
}

// A proof is due within a sixth of the deadline, and as much again allows for loss.
bool Liveness::missing_since_pause(PeerIndex peer, Time now) {
  return clock_.woke_since(now - silence(peer, now), Duration::zero()) && time_against(peer, now) > deadline_ / 3;
}

Duration Liveness::scaled(Duration span) const {
  return std::chrono::duration_cast<Duration>(span * (1.0 * deadline_ / kDefaultDeadline));
}

Duration Liveness::time_until(Time end, Duration listening, Time now) const {
  return end - now + clock_.stopped_since(end - scaled(listening));
}

// A process that has asked in vain for longer than a harmless outage, and has listened after that, need not listen
// again.
Duration Liveness::time_until_bound(Time then, Duration listening, Time now) const {
  const Time bound = then + scaled(kLatestError), first_asked = then + longest_unchecked();
  const Duration unheard = time_until(first_asked + scaled(kHarmless + listening), kHarmless + listening, now);
  return std::max(bound - now, std::min(time_until(bound, listening, now), unheard));
}

Duration Liveness::time_left_at_most(Time then, Time now) const {
  const Duration bound = scaled(kLatestError);
  const Duration left =
      std::min(time_until_bound(then, kLongestListening, now), bound - clock_.awake_between(then, now));
  return std::max(time_left(then, now), unread_ + left);
}

// A lone answer puts the error off only as far as the promised bound allows. So does the word for a peer that leaves a
// question unanswered, except in an overload.
Duration Liveness::time_left(PeerIndex peer, Time best, Time now, Time missing_since) const {
  const Duration left = time_left(best, now);
  const Time own = own_proof(peer, now);
  const Hearsay* hearsay = hearsay_.find(peer);
  if (best > own && (hearsay == nullptr || hearsay->limit == 0 || hearsay->in_overload)) return left;
  const Unconfirmed* lone = unconfirmed(peer);
  const Time silent_since = trouble_began(lone != nullptr ? lone->since : own, missing_since);
  return silent_since != best ? std::min(left, time_left_at_most(silent_since, now)) : left;
}

// Our own pauses put the error off only as far as the promised bound allows, but a process that has just woken listens
// first. One that slept beyond the bound listens for longer, since its whole job may have been suspended, and wake
// raggedly. The time awake is limited however many pauses there are, so a process that only runs briefly gets errors
// too.
Duration Liveness::time_left(Time then, Time now) const {
  const Duration awake = clock_.awake_between(then, now);
  Duration left = std::min(time_until_bound(then, kListenAfterShortPause, now), deadline_ - awake);
  if (const std::optional<Time> woke = clock_.woke_since(then, scaled(kBound))) {
    const Duration span = scaled(kListenAfterLongPause);
    left = std::max(left, std::min(time_until(*woke + span, kListenAfterShortPause, now), deadline_ + span - awake));
  }
  return unread_ + left;
}

void Liveness::run(Time now, Subject& subject) {
  if (now < checks_.next_deadline()) return clock_.running(now);
  now_ = now;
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
  const Evidence evidence = evidence_of(peer, now);
  const Unconfirmed* lone = unconfirmed(peer);
  const Time missing_since = subject.missing_since(peer);
  Duration left = time_left(peer, evidence.proof, now, missing_since);
  // A response to a search, or a small hello, says nothing of data, so it too puts the error off only as far as the
  // bound allows.
  if (left <= Duration::zero()) {
    const Time proof = lone != nullptr ? lone->since : evidence.proof, sign = last_sign(peer, subject);
    if (sign > proof)
      left = std::min(time_left(sign, now), time_left_at_most(trouble_began(proof, missing_since), now));
  }
  if (left <= Duration::zero()) {
    unwatch(peer);
    return subject.give_up(peer, now);
  }
  // The questions go on until a lone answer is confirmed.
  const Time silent_from = own_proof(peer, now) + interval();
  const bool is_due = now >= silent_from || lone != nullptr;
  const Time next = is_due ? ask(peer, evidence, left, now, subject) : jittered(silent_from, now);
  // What is unread may have been read in a moment, and then puts nothing off.
  const Duration surely_left = std::max(left - unread_, std::min(left, interval() / 8));
  checks_.schedule(std::min(std::max(next, now + milliseconds(1)), now + surely_left), peer);
}

Time Liveness::ask(PeerIndex peer, const Evidence& evidence, Duration left, Time now, Subject& subject) {
  const bool urgent = left < deadline_ / 8;
  // After so long a silence the peer may have given us up, which only it can say.
  const bool may_have_lapsed = urgent || clock_.woke_since(own_proof(peer, now), deadline_ * 3 / 4);
  Hearsay& hearsay = hearsay_[peer];
  const bool has_question = hearsay.limit != 0 || may_have_lapsed || subject.awaits_answer(peer);
  const bool in_doubt = has_question || now - evidence.proof > deadline_ / 4;
  const Time presses_at = now + left - (deadline_ - short_silence_);
  const bool pressing = now >= presses_at;
  const Asked asked = subject.ask(peer, {in_doubt, evidence.overtaken, urgent, pressing, left < deadline_ / 2}, now);
  const Time own = own_proof(peer, now);
  const Time refused_at = hearsay.asked_at != 0 ? std::max(own, time_of(hearsay.asked_at, now)) : own;
  if (hearsay.limit != 0) {
    discount(peer, asked, now);
  } else if (const Duration paused = held_by_pause(refused_at, scaled(kMostUncounted), asked, now);
             has_question || asked.sent) {
    // The wait for a turn to ask counts no more than that for a repeat.
    hearsay.uncounted_ms = 0;
    leave_uncounted(hearsay, now - own - longest_unchecked() - paused);
    judge_overload(peer, now);
    open_question(peer, asked, now);
  } else if (paused == Duration::zero()) {
    hearsay.asked_at = ticks(now);
  }
  if (asked.sent) hearsay.asked_at = ticks(now);
  // While the machine link is in use, its checks come often enough.
  const Time at_latest = asked.at_latest != kNever || pressing ? asked.at_latest : presses_at;
  return std::min(jittered(std::max(asked.again, now), now), std::max(at_latest, now));
}

// A process that has just woken wants all its turns at once, so the first refusals show no overload.
Duration Liveness::held_by_pause(Time since, Duration usual_wait, const Asked& asked, Time now) const {
  const Duration stopped = clock_.stopped_since(since);
  return !asked.excused && (asked.sent || now - since - stopped <= usual_wait) ? stopped : Duration::zero();
}

void Liveness::open_question(PeerIndex peer, const Asked& asked, Time now) {
  Hearsay& hearsay = hearsay_[peer];
  hearsay.limit = ticks(now - longest_unchecked());  // It may have been asked just after the last check.
  hearsay.opened_at = hearsay.asked_at = ticks(now);
  if (asked.excused) unconfirmed_.erase(peer);
}

void Liveness::discount(PeerIndex peer, const Asked& asked, Time now) {
  Hearsay& hearsay = hearsay_[peer];
  const Time asked_at = time_of(hearsay.asked_at, now);
  // A real overload shows only now and then, so each sign of one begins the deadline again.
  if (asked.excused) {
    leave_uncounted(hearsay, now - asked_at);
    return open_question(peer, asked, now);
  }
  if (asked.at_latest == kNever) return;
  const Duration unasked = now - asked_at - held_by_pause(asked_at, asked.longest_gap, asked, now) - asked.longest_gap;
  if (unasked <= Duration::zero()) return;
  leave_uncounted(hearsay, unasked);
  hearsay.limit = ticks(time_of(hearsay.limit, now) + unasked);
  hearsay.asked_at = ticks(now - asked.longest_gap);
  // No second answer can be demanded of the peer, but its machine is being asked, and must give one.
  if (hearsay.alive_at != 0 && is_news(peer, time_of(hearsay.alive_at, now))) unconfirmed_.erase(peer);
}

void Liveness::leave_uncounted(Hearsay& hearsay, Duration span) const {
  const Duration sum = milliseconds(hearsay.uncounted_ms) + std::max(span, Duration::zero());
  hearsay.uncounted_ms = std::min(sum, deadline_) / milliseconds(1);
}

void Liveness::judge_overload(PeerIndex peer, Time now) {
  Hearsay& hearsay = hearsay_[peer];
  const Duration awake = clock_.awake_between(own_proof(peer, now), now);
  hearsay.in_overload =
      milliseconds(hearsay.uncounted_ms) > std::clamp(awake / 3, short_silence_, scaled(kMostUncounted));
}

}  // namespace sennit
