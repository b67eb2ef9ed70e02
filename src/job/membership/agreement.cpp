#include "job/membership/agreement.hpp"

#include <set>

#include "job/membership/admission.hpp"

namespace sennit::membership {
namespace {

std::vector<Slot> members_but(const View& view, const SlotSet& kept) {
  std::vector<Slot> others;
  for (const Member& member : view.members) {
    if (!kept.contains(member.slot)) others.push_back(member.slot);
  }
  return others;
}

std::vector<Slot> absent_in(const Situation& situation) { return members_but(situation.view, situation.present); }

// A fresh proposal keeps only members that have promised. The job shrinks only if none of them needs its full size.
std::optional<Change> choose(const Tally& tally, const Situation& situation) {
  const View& view = situation.view;
  if (tally.latest_proposal() != nullptr) return tally.proposal;
  if (!situation.suspects_may_go) return std::nullopt;
  const auto end_as = [](Ending ending) { return Change{.phase = Phase::finished, .ending = ending}; };
  const bool all_leave = situation.leaving.includes(situation.present);
  if (all_leave && situation.present.size() == view.members.size() && view.phase != Phase::finished)
    return end_as(situation.unsaved.empty() ? Ending::suspended : Ending::unsaved);
  const SlotSet staying = all_leave ? situation.present : situation.present - situation.leaving;
  if (staying.size() < view.members.size() || !situation.struck.empty() ||
      (view.phase == Phase::running && situation.revoked))
    return Change{.phase = Phase::halted, .lost = members_but(view, staying), .teams = situation.struck};
  const bool all_wait = tally.waiting.includes(situation.present);
  if (all_wait && view.phase == Phase::running) return end_as(tally.lacks_team ? Ending::lacks_team : Ending::finished);
  if (view.is_elastic()) {
    const std::optional<Change> admission = choose_admission(tally, situation);
    return admission && needs_roll_call(view, *admission) && !situation.has_called_roll ? std::nullopt : admission;
  }
  if (!all_wait) return std::nullopt;
  // Those at the end of `former` were lost only since the job last ran.
  const std::set<Member> replaced(view.former.begin(),
                                  view.former.end() - std::min(view.former.size(), view.vacant.size()));
  std::vector<Member> admitted;
  for (const Member& candidate : situation.candidates) {
    if (tally.wants_replacements && view.is_vacant(candidate.slot) && !replaced.contains(candidate))
      admitted.push_back(candidate);
  }
  if (admitted.size() != view.vacant.size() && !tally.may_shrink.includes(situation.present)) return std::nullopt;
  return Change{.phase = Phase::running, .admitted = std::move(admitted), .checkpoints = tally.checkpoints};
}

}  // namespace

bool is_quorum(const View& view, const SlotSet& slots) {
  return 2 * slots.size() + (slots.contains(view.members.front().slot) ? 1 : 0) > view.members.size();
}

// A promise never travels without a proposal at least as high as the one that its maker had accepted.
void Tally::merge(const Tally& other) {
  if (other.promised > promised) std::tie(promised, promisers) = std::pair(other.promised, SlotSet{});
  if (other.proposed > proposed)
    std::tie(proposed, proposal, acceptors) = std::tuple(other.proposed, other.proposal, SlotSet{});
  if (other.promised == promised) promisers |= other.promisers;
  if (other.proposed == proposed) acceptors |= other.acceptors;
  waiting |= other.waiting;
  may_shrink |= other.may_shrink;
  wants_replacements = wants_replacements || other.wants_replacements;
  lacks_team = lacks_team || other.lacks_team;
  checkpoints.intersect(other.checkpoints);
  for (const auto& [team, demand] : other.demands) add_demand(team, demand);
}

void Tally::add_demand(Slot team, const Demand& demand) {
  Demand& merged = demands[team];
  merged.size = std::max(merged.size, demand.size);
  merged.checkpoints.intersect(demand.checkpoints);
}

void Tally::vote(Slot self, Wish wish, Phase phase, const SavedNames& own_checkpoints) {
  promisers |= SlotSet::of(self);
  if (proposed == promised) acceptors |= SlotSet::of(self);
  if (phase == Phase::running ? wish != Wish::finish : !is_ready(wish)) return;
  waiting |= SlotSet::of(self);
  if (wish != Wish::replace_all) may_shrink |= SlotSet::of(self);
  wants_replacements = wants_replacements || wish != Wish::shrink;
  checkpoints.intersect(own_checkpoints);
}

std::optional<Change> Tally::lead(Slot self, const Situation& situation) {
  const auto complete = [&](const SlotSet& voters) {
    return voters.includes(situation.present) &&
           (is_quorum(situation.view, situation.present) ||
            situation.minority.allows(situation.view, absent_in(situation), latest_proposal()));
  };
  if (promised.leader != self) merge({.promised = {promised.round + 1, self}, .promisers = SlotSet::of(self)});
  if (proposed != promised) {
    std::optional<Change> change = complete(promisers) ? choose(*this, situation) : std::nullopt;
    if (!change) return std::nullopt;
    change->lost = change->lost.kept_in(situation.store);
    change->admitted = change->admitted.kept_in(situation.store);
    merge({.proposed = promised, .proposal = *change, .acceptors = SlotSet::of(self)});
  }
  return complete(acceptors) ? std::optional(proposal) : std::nullopt;
}

bool Tally::hopeless(const Situation& situation) const {
  const View& view = situation.view;
  if (!promisers.includes(situation.present) || !situation.minority.overtaken(view, latest_proposal())) return false;
  SlotSet may_return;
  for (const Member& member : view.members) {
    if (situation.present.contains(member.slot) || !situation.minority.knows(member)) may_return.append(member.slot);
  }
  return !is_quorum(view, may_return);
}

}  // namespace sennit::membership
