#include "recovery/agreement.hpp"

#include <algorithm>

namespace sennit::recovery {
namespace {

template <class Counts>
bool is_majority(const View& view, Counts counts) {
  const std::size_t count = std::ranges::count_if(view.members, counts, &Member::slot);
  return 2 * count > view.members.size() || (2 * count == view.members.size() && counts(view.members.front().slot));
}

}  // namespace

void Agreement::restart() {
  vote_ = {.wish = vote_.wish};
  others_.clear();
}

void Agreement::take(Slot voter, std::uint64_t sequence, const Vote& vote) {
  if (Heard& heard = others_[voter]; sequence >= heard.sequence) heard = {sequence, vote};
  vote_.promised = std::max(vote_.promised, vote.promised);
  if (vote.accepted >= vote_.promised && vote.accepted > vote_.accepted) {
    vote_.promised = vote_.accepted = vote.accepted;
    vote_.change = vote.change;
  }
}

std::optional<Change> Agreement::lead(const Situation& situation) {
  if (vote_.promised.round == 0 || vote_.promised.leader != self_) vote_.promised = {vote_.promised.round + 1, self_};
  if (vote_.accepted != vote_.promised) {
    std::optional<Change> change = all_have(situation, &Vote::promised) ? choose(situation) : std::nullopt;
    if (!change) return std::nullopt;
    vote_.accepted = vote_.promised;
    vote_.change = std::move(*change);
  }
  return all_have(situation, &Vote::accepted) ? std::optional(vote_.change) : std::nullopt;
}

bool Agreement::hopeless(const Situation& situation) const {
  const View& view = situation.view;
  const auto may_return = [&](Slot slot) {
    return !situation.suspicions.suspected(slot) || !situation.minority.knows(*view.find(slot));
  };
  return situation.minority.overtaken(view, latest_accepted()) && !is_majority(view, may_return);
}

bool Agreement::has_quorum(const View& view, const Suspicions& suspicions) {
  return is_majority(view, [&](Slot slot) { return !suspicions.suspected(slot); });
}

const Vote* Agreement::vote_of(Slot slot) const {
  if (slot == self_) return &vote_;
  const auto found = others_.find(slot);
  return found == others_.end() ? nullptr : &found->second.vote;
}

bool Agreement::all_have(const Situation& situation, Ballot Vote::* field) const {
  const Suspicions& suspicions = situation.suspicions;
  const auto has = [&](Slot slot) {
    const Vote* vote = vote_of(slot);
    return vote != nullptr && vote->*field == vote_.promised;
  };
  const auto answered = [&](Slot slot) { return suspicions.suspected(slot) || has(slot); };
  if (!std::ranges::all_of(situation.view.members, answered, &Member::slot)) return false;
  if (has_quorum(situation.view, suspicions)) return true;
  std::vector<Slot> absent;
  for (const Member& member : situation.view.members) {
    if (suspicions.suspected(member.slot)) absent.push_back(member.slot);
  }
  return situation.minority.allows(situation.view, absent, latest_accepted());
}

const Change* Agreement::latest_accepted() const {
  const Vote* highest = &vote_;
  for (const auto& [slot, heard] : others_) {
    if (heard.vote.accepted > highest->accepted) highest = &heard.vote;
  }
  return highest->accepted.round != 0 ? &highest->change : nullptr;
}

std::optional<Change> Agreement::choose(const Situation& situation) const {
  if (const Change* accepted = latest_accepted()) return *accepted;

  const View& view = situation.view;
  Change halt{.phase = Phase::halted};
  for (const Member& member : view.members) {
    if (situation.suspicions.suspected(member.slot)) halt.lost.push_back(member.slot);
  }
  if (!halt.lost.empty() || (view.phase == Phase::running && situation.revoked)) return halt;
  if (view.phase == Phase::halted) return choose_resumption(situation);
  const auto finished = [&](Slot slot) { return vote_of(slot)->wish == Wish::finish; };
  if (std::ranges::all_of(view.members, finished, &Member::slot)) return Change{.phase = Phase::finished};
  return std::nullopt;
}

// The job shrinks only if no member needs its full size.
std::optional<Change> Agreement::choose_resumption(const Situation& situation) const {
  const View& view = situation.view;
  const auto ready = [&](Slot slot) { return is_ready(vote_of(slot)->wish); };
  if (!std::ranges::all_of(view.members, ready, &Member::slot)) return std::nullopt;
  const bool must_fill = any_wishes(view, Wish::replace_all);
  Change resume{.phase = Phase::running};
  if (must_fill || any_wishes(view, Wish::replace_some)) {
    std::map<Slot, Member> chosen;
    for (const Member& candidate : situation.candidates) {
      if (view.is_vacant(candidate.slot)) chosen.emplace(candidate.slot, candidate);
    }
    for (const auto& [slot, candidate] : chosen) resume.admitted.push_back(candidate);
  }
  return must_fill && resume.admitted.size() < view.vacant.size() ? std::nullopt : std::optional(resume);
}

bool Agreement::any_wishes(const View& view, Wish wish) const {
  return std::ranges::any_of(view.members, [&](const Member& member) { return vote_of(member.slot)->wish == wish; });
}

}  // namespace sennit::recovery
