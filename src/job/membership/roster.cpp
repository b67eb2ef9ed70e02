#include "job/membership/roster.hpp"

#include <utility>

namespace sennit::membership {
namespace {

std::uint64_t hash_of_words(std::uint64_t a, std::uint64_t b, std::uint64_t c, std::uint64_t d) {
  return mix(mix(a << 32 | b) + (c << 32 | d) + 1);
}

SlotSet occupants_of(std::span<const Seat> seats) {
  std::vector<Slot> slots;
  for (const Seat& seat : seats) {
    if (seat.is_vacant == 0) slots.push_back(seat.slot);
  }
  return SlotSet::of_all(std::move(slots));
}

bool has_occupant_among(std::span<const Seat> seats, const SlotSet& slots) {
  return std::ranges::any_of(seats, [&](const Seat& seat) { return seat.is_vacant == 0 && slots.contains(seat.slot); });
}

}  // namespace

std::uint64_t hash_of(const Seat& seat) { return hash_of_words(seat.team, seat.place, seat.slot, seat.is_vacant); }
std::uint64_t hash_of(const Team& team) {
  return hash_of_words(team.number, team.epoch, team.places, team.berth << 1 | team.is_halted);
}

Roster Roster::found(Shape shape, TableStore* store) {
  if (shape.first_size == 0) return {};
  const std::uint32_t each = shape.team_size != 0 ? shape.team_size : shape.first_size;
  std::vector<Team> teams;
  std::vector<Seat> seats;
  for (Slot slot = 0; slot < shape.first_size; ++slot) {
    if (slot % each == 0) teams.push_back({.number = slot / each, .berth = slot / each});
    seats.push_back({slot / each, teams.back().places++, slot});
  }
  const auto made = static_cast<std::uint32_t>(teams.size());
  return {shape.team_size, made, made, Table(std::move(teams)).kept_in(store), Table(std::move(seats)).kept_in(store)};
}

bool Roster::is_valid(const SlotSet& members) const {
  if (empty()) return seats.empty() && team_size == 0;
  const auto position = [](const Seat& seat) { return std::pair(seat.team, seat.place); };
  if (std::ranges::adjacent_find(teams, std::greater_equal(), &Team::number) != teams.end() ||
      std::ranges::adjacent_find(seats, std::greater_equal(), position) != seats.end() ||
      teams.back().number >= teams_made || berths_made == 0 || (team_size == 0 && teams.size() != 1))
    return false;
  std::size_t seated = 0, occupied = 0;
  for (const Team& team : teams) {
    const std::span<const Seat> own = seats_of(team);
    const auto taken = static_cast<std::size_t>(std::ranges::count(own, 0U, &Seat::is_vacant));
    if (taken == 0 || own.back().place >= team.places || (team.is_halted == 0 && taken != own.size())) return false;
    seated += own.size();
    occupied += taken;
  }
  return seated == seats.size() && occupied == members.size() && occupants_of(seats) == members;
}

const Team* Roster::team_of(Slot slot) const {
  const Seat* seat =
      std::ranges::find_if(seats, [slot](const Seat& each) { return each.slot == slot && each.is_vacant == 0; });
  return seat == seats.end() ? nullptr : std::ranges::lower_bound(teams, seat->team, {}, &Team::number);
}

std::span<const Seat> Roster::seats_of(const Team& team) const {
  return std::ranges::equal_range(seats, team.number, {}, &Seat::team);
}

SlotSet Roster::slots_of(const Team& team) const { return occupants_of(seats_of(team)); }

SlotSet Roster::running_teams_of(const SlotSet& members) const {
  if (members.empty()) return {};
  std::vector<Slot> firsts;
  for (const Team& team : teams) {
    const std::span<const Seat> own = seats_of(team);
    if (team.is_halted == 0 && has_occupant_among(own, members)) firsts.push_back(own.front().slot);
  }
  return SlotSet::of_all(std::move(firsts));
}

std::vector<std::uint32_t> Roster::dropped_places(const Team& team) const {
  std::vector<std::uint32_t> dropped;
  std::uint32_t next = 0;
  for (const Seat& seat : seats_of(team)) {
    if (seat.is_vacant != 0) continue;
    while (next < seat.place) dropped.push_back(next++);
    ++next;
  }
  while (next < team.places) dropped.push_back(next++);
  return dropped;
}

void Roster::halt(const SlotSet& lost, const SlotSet& struck, TableStore* store) {
  std::vector<Team> next_teams;
  std::vector<Seat> next_seats;
  for (Team team : teams) {
    const std::span<const Seat> own = seats_of(team);
    if (lost.includes(occupants_of(own))) continue;
    if (team_size == 0 || has_occupant_among(own, lost) || has_occupant_among(own, struck)) team.is_halted = 1;
    next_teams.push_back(team);
    for (const Seat& seat : own) next_seats.emplace_back(seat).is_vacant |= lost.contains(seat.slot) ? 1 : 0;
  }
  teams = Table(std::move(next_teams)).kept_in(store);
  seats = Table(std::move(next_seats)).kept_in(store);
}

SlotSet Roster::vacant_berths() const {
  std::vector<std::uint32_t> taken(teams.size());
  std::ranges::transform(teams, taken.begin(), &Team::berth);
  return SlotSet{{0, berths_made}} - SlotSet::of_all(std::move(taken));
}

std::uint32_t Roster::first_empty_berth() const {
  const SlotSet vacant = vacant_berths();
  return vacant.empty() ? berths_made : vacant.bounds.front();
}

std::uint32_t Roster::take_berth(Slot first, bool is_successor) {
  const SlotSet vacant = vacant_berths();
  if (!is_successor || vacant.empty()) return berths_made++;
  return vacant.contains(first / team_size) ? first / team_size : vacant.bounds.front();
}

void Roster::resume(Slot member, std::vector<Slot> newcomers, bool is_successor, TableStore* store) {
  std::vector<Team> next_teams(teams.begin(), teams.end());
  Team& team =
      member == kNoSlot
          ? next_teams.emplace_back(Team{.number = teams_made++, .berth = take_berth(newcomers.at(0), is_successor)})
          : next_teams[team_of(member) - teams.begin()];
  team.epoch += std::exchange(team.is_halted, 0) != 0 ? 1 : 0;
  const std::span<const Seat> before = seats_of(team);
  std::vector<Seat> own(before.begin(), before.end());
  for (Seat& seat : own) {
    if (seat.is_vacant != 0 && std::erase(newcomers, seat.slot) != 0) seat.is_vacant = 0;
  }
  auto next = newcomers.begin();
  for (Seat& seat : own) {
    if (seat.is_vacant != 0 && next != newcomers.end()) seat = {team.number, seat.place, *next++};
  }
  std::erase_if(own, [](const Seat& seat) { return seat.is_vacant != 0; });
  while (next != newcomers.end()) own.push_back({team.number, team.places++, *next++});
  own.insert(own.begin(), seats.begin(), before.data());
  own.insert(own.end(), before.data() + before.size(), seats.end());
  teams = Table(std::move(next_teams)).kept_in(store);
  seats = Table(std::move(own)).kept_in(store);
}

}  // namespace sennit::membership
