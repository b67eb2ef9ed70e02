#include "chaos/check/history.hpp"

#include <algorithm>

namespace sennit::chaos {
namespace {

/// How long a process may have outlived its last heartbeat, when no line of the faults says when it was killed.
constexpr Instant kUnseenIncarnation = 500 * kMillisecond;

}  // namespace

History::History(std::vector<Digest> all_digests, std::vector<Fault> all_faults, Instant clock_skew)
    : digests(std::move(all_digests)), faults(std::move(all_faults)), skew(clock_skew) {
  for (const Digest& digest : digests) {
    const IncarnationFacts& facts = digest.totals.facts;
    ranks_[rank_of(facts.incarnation)][facts.incarnation] = {facts.incarnation, &digest,
                                                             facts.ready != 0 ? facts.ready : facts.last_sign,
                                                             facts.closing != 0 ? facts.closing : facts.last_sign};
  }
  for (const Digest& digest : digests) {
    for (const Source& source : digest.sources) hear_of(source.incarnation, source.earliest_posted);
    for (const Target& target : digest.targets) hear_of(target.incarnation, target.last_success_posted);
  }
  for (auto& [rank, incarnations] : ranks_) {
    for (auto at = incarnations.begin(); at != incarnations.end(); ++at) {
      date_death(at->second, std::next(at) == incarnations.end() ? kEndOfTime : birth_of(std::next(at)->first));
    }
  }
}

void History::hear_of(IncarnationId id, Instant alive_at) {
  Incarnation& incarnation =
      ranks_[rank_of(id)].try_emplace(id, Incarnation{id, nullptr, birth_of(id), birth_of(id)}).first->second;
  if (incarnation.digest == nullptr) incarnation.well_until = std::max(incarnation.well_until, alive_at);
}

void History::date_death(Incarnation& incarnation, Instant next_birth) const {
  incarnation.gone_by = next_birth;
  if (incarnation.digest != nullptr) {
    const IncarnationFacts& facts = incarnation.digest->totals.facts;
    incarnation.gone_by = std::min(next_birth, facts.last_sign + (facts.closed ? 0 : kUnseenIncarnation));
  }
  Instant killed = kEndOfTime;
  for (const Fault& fault : faults) {
    const Instant by = fault.time.begin + fault.slack;
    if (fault.kind == "kill" && fault.hits(rank_of(incarnation.id)) && by + skew >= incarnation.well_until &&
        fault.possibly().begin < next_birth) {
      killed = std::min(killed, by);
    }
  }
  if (killed != kEndOfTime) incarnation.gone_by = std::min(killed, next_birth);
}

const std::map<IncarnationId, Incarnation>& History::lives_at(Rank rank) const {
  static const std::map<IncarnationId, Incarnation> kNone;
  const auto found = ranks_.find(rank);
  return found == ranks_.end() ? kNone : found->second;
}

bool History::has_lost_incarnation(Rank rank) const {
  return std::ranges::any_of(lives_at(rank),
                             [](const auto& incarnation) { return incarnation.second.digest == nullptr; });
}

std::size_t History::lost_incarnations() const {
  std::size_t all = 0;
  for (const auto& [rank, incarnations] : ranks_) all += incarnations.size();
  return all - digests.size();
}

}  // namespace sennit::chaos
