#include "job/membership/admission.hpp"

#include <map>
#include <set>

namespace sennit::membership {
namespace {

class Spares {
 public:
  explicit Spares(const Situation& situation) {
    const View& view = situation.view;
    const std::set<Member> lost(view.former.begin(), view.former.end());
    SlotSet come;
    for (const Member& candidate : situation.candidates) {
      come.append(candidate.slot);
      if (view.find(candidate.slot) == nullptr && !lost.contains(candidate)) ready_.push_back(candidate);
    }
    have_all_come_ = come.includes(situation.expected_spares);
    for (const Seat& seat : view.roster.seats) {
      if (seat.is_vacant != 0) vacated_.emplace(seat.slot, seat.team);
    }
  }

  std::size_t size() const { return ready_.size(); }
  std::size_t vacancies() const { return vacated_.size(); }
  bool have_all_come() const { return have_all_come_; }

  /// So many of them, in the order of slots. The team's own restarts are taken first, and other teams' last.
  std::vector<Member> take(std::size_t count, std::uint32_t team) const {
    std::vector<Member> taken = ready_;
    std::ranges::stable_sort(taken, {}, [&](const Member& spare) {
      const auto seat = vacated_.find(spare.slot);
      return seat == vacated_.end() ? 1 : seat->second == team ? 0 : 2;
    });
    taken.resize(count);
    std::ranges::sort(taken);
    return taken;
  }

 private:
  std::vector<Member> ready_;
  std::multimap<Slot, std::uint32_t> vacated_;  ///< For each vacant seat, its last member's slot and its team.
  bool have_all_come_;
};

}  // namespace

bool needs_roll_call(const View& view, const Change& admission) {
  const std::size_t members = view.members.size(), spares = admission.admitted.size();
  return spares > members || (spares == members && admission.admitted.front().slot < view.members.front().slot);
}

std::optional<Change> choose_admission(const Tally& tally, const Situation& situation) {
  const Roster& roster = situation.view.roster;
  const Spares spares(situation);
  for (const auto& [member, demand] : tally.demands) {
    const Team* team = roster.team_of(member);
    if (team == nullptr || team->is_halted == 0) continue;
    const SlotSet survivors = roster.slots_of(*team);
    if (!tally.waiting.includes(survivors)) continue;
    const std::size_t vacancies = roster.seats_of(*team).size() - survivors.size();
    const std::size_t room = std::max<std::size_t>(demand.size, survivors.size() + vacancies) - survivors.size();
    if (spares.size() < vacancies && !tally.may_shrink.includes(survivors)) continue;
    if (spares.size() < room && !spares.have_all_come()) continue;
    return Change{.phase = Phase::running,
                  .admitted = spares.take(std::min(room, spares.size()), team->number),
                  .checkpoints = demand.checkpoints,
                  .teams = SlotSet::of(member)};
  }
  if (roster.team_size == 0 || spares.size() < spares.vacancies() + roster.team_size) return std::nullopt;
  return Change{.phase = Phase::running,
                .admitted = spares.take(roster.team_size, roster.teams_made),
                .checkpoints = SavedNames::none()};
}

}  // namespace sennit::membership
