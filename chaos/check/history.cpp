#include "chaos/check/history.hpp"

#include <algorithm>

namespace sennit::chaos {
namespace {

/// How long a process may have outlived its last heartbeat, when no line of the faults says when it was killed.
constexpr Instant kUnseenLife = 500 * kMillisecond;

}  // namespace

History::History(std::vector<Digest> all_digests, std::vector<Fault> all_faults, Instant clock_skew)
    : digests(std::move(all_digests)), faults(std::move(all_faults)), skew(clock_skew) {
  for (const Digest& digest : digests) {
    const LifeFacts& facts = digest.totals.facts;
    seats_[seat_of(facts.life)][facts.life] = {facts.life, &digest, facts.ready != 0 ? facts.ready : facts.last_sign,
                                               facts.closing != 0 ? facts.closing : facts.last_sign};
  }
  for (const Digest& digest : digests) {
    for (const Source& source : digest.sources) hear_of(source.life, source.earliest_posted);
    for (const Target& target : digest.targets) hear_of(target.life, target.last_success_posted);
  }
  for (auto& [seat, lives] : seats_) {
    for (auto at = lives.begin(); at != lives.end(); ++at) {
      date_death(at->second, std::next(at) == lives.end() ? kEndOfTime : birth_of(std::next(at)->first));
    }
  }
}

void History::hear_of(LifeId id, Instant alive_at) {
  Life& life = seats_[seat_of(id)].try_emplace(id, Life{id, nullptr, birth_of(id), birth_of(id)}).first->second;
  if (life.digest == nullptr) life.well_until = std::max(life.well_until, alive_at);
}

void History::date_death(Life& life, Instant next_birth) const {
  life.gone_by = next_birth;
  if (life.digest != nullptr) {
    const LifeFacts& facts = life.digest->totals.facts;
    life.gone_by = std::min(next_birth, facts.last_sign + (facts.closed ? 0 : kUnseenLife));
  }
  Instant killed = kEndOfTime;
  for (const Fault& fault : faults) {
    const Instant by = fault.time.begin + fault.slack;
    if (fault.kind == "kill" && fault.hits(seat_of(life.id)) && by + skew >= life.well_until &&
        fault.possibly().begin < next_birth) {
      killed = std::min(killed, by);
    }
  }
  if (killed != kEndOfTime) life.gone_by = std::min(killed, next_birth);
}

const std::map<LifeId, Life>& History::lives_at(Seat seat) const {
  static const std::map<LifeId, Life> kNone;
  const auto found = seats_.find(seat);
  return found == seats_.end() ? kNone : found->second;
}

bool History::has_lost_life(Seat seat) const {
  return std::ranges::any_of(lives_at(seat), [](const auto& life) { return life.second.digest == nullptr; });
}

std::size_t History::lost_lives() const {
  std::size_t all = 0;
  for (const auto& [seat, lives] : seats_) all += lives.size();
  return all - digests.size();
}

}  // namespace sennit::chaos
