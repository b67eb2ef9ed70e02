#include "sim/survival/roster_checker.hpp"

#include "sim/world/violation.hpp"

namespace sennit::sim {

using membership::Member;
using membership::Seat;
using membership::View;

void RosterChecker::check(const View& before, const View& after) {
  if (!after.roster.is_valid(after.slots())) throw Violation("survival-roster", "view {} is unsound", after.number);
  admitted_.insert(before.members.begin(), before.members.end());
  for (const Member& member : after.members) {
    if (!before.contains(member) && has_outage_) struck_.insert(member);  // It may be on either side.
    if (!before.contains(member) && !admitted_.insert(member).second)
      throw Violation("survival-roster", "slot {}.{} was admitted twice", member.slot, member.incarnation);
  }
  for (const membership::Team& team : after.roster.teams) {
    if (team.number < before.roster.teams_made) {
      check_team(before, after, team);
    } else if (++marks_.teams_begun; team.epoch != 0 || after.roster.seats_of(team).size() != after.roster.team_size) {
      throw Violation("survival-roster", "team {} has begun with the wrong size or epoch", team.number);
    }
  }
  marks_.teams_gone += before.roster.teams.size() - std::min(before.roster.teams.size(), after.roster.teams.size());
}

void RosterChecker::check_team(const View& before, const View& after, const membership::Team& team) {
  const membership::Team* old = std::ranges::find(before.roster.teams, team.number, &membership::Team::number);
  if (old == before.roster.teams.end()) throw Violation("survival-roster", "team {} is back", team.number);
  const std::span<const Seat> old_seats = before.roster.seats_of(*old), seats = after.roster.seats_of(team);
  bool was_struck = any_may_halt_;
  std::size_t largest = old_seats.size();
  for (const Seat& seat : old_seats) {
    const auto successor = std::ranges::find(seats, seat.place, &Seat::place);
    if (seat.is_vacant != 0) {
      marks_.seats_taken_by_spares += successor != seats.end() && successor->slot != seat.slot;
      continue;
    }
    const Member& member = *before.find(seat.slot);
    if (after.contains(member) && (successor == seats.end() || *successor != seat))
      throw Violation("survival-roster", "slot {} has moved", seat.slot);
    was_struck |= struck_.contains(member);
    if (wanted_.contains(member)) largest = std::max<std::size_t>(largest, wanted_.at(member));
  }
  if (team.is_halted > old->is_halted && !was_struck)
    throw Violation("survival-team-alone", "team {} has halted, though nothing has struck it", team.number);
  if (seats.size() > largest) throw Violation("survival-roster", "team {} has grown unasked", team.number);
  marks_.seats_added += team.places - old->places;
  if (team.epoch == old->epoch) return;
  for (const Seat& seat : seats) wanted_.erase(*after.find(seat.slot));
}

}  // namespace sennit::sim
