// Which member of an *elastic* job is which rank of which team. A job that is not elastic has an empty roster: it is
// one team, whose ranks are in the order of their slots.
//
// A rank is a *seat*. One that is lost stays vacant while its team is halted, and any spare may fill it. Seats that are
// added come last, and have a *place* that the team has never used. So the order of a team's seats never changes, and a
// checkpoint can tell from a place alone whether the rank that saved a part still has a successor.
#pragma once

#include <compare>
#include <span>

#include "job/membership/slot_set.hpp"
#include "job/tables/table.hpp"

namespace sennit::membership {

/// How a job begins. Every founder gives the same.
struct Shape {
  std::uint32_t first_size = 0;  ///< How many founders an elastic job has. It is 0 for any other job.
  std::uint32_t team_size = 0;   ///< How many ranks a team begins with, or 0 if the job is one team.

  bool operator==(const Shape&) const = default;
};

struct Seat {
  std::uint32_t team = 0, place = 0;
  Slot slot = 0;  ///< That of the seat's member, or of its last one if it is vacant.
  std::uint32_t is_vacant = 0;

  bool operator==(const Seat&) const = default;
};

struct Team {
  std::uint32_t number = 0;
  std::uint32_t epoch = 0;   ///< How many recoveries the team has had.
  std::uint32_t places = 0;  ///< How many places it has ever used.
  std::uint32_t is_halted = 0;
  /// The number of its folder of checkpoints. No two teams have one berth at once, but it passes on to a successor, so
  /// the teams of a later job of the same shape have all of them between them.
  std::uint32_t berth = 0;

  bool operator==(const Team&) const = default;
};

std::uint64_t hash_of(const Seat& seat);
std::uint64_t hash_of(const Team& team);

/// In messages, a team goes by the slot of any of its members.
struct Roster {
  static Roster found(Shape shape, TableStore* store = nullptr);

  bool empty() const { return teams.empty(); }
  /// Whether it keeps the invariants, and seats exactly these members.
  bool is_valid(const SlotSet& members) const;
  /// The team of the slot's member, or null if the slot has none.
  const Team* team_of(Slot slot) const;
  std::span<const Seat> seats_of(const Team& team) const;
  /// The slots of the team's members.
  SlotSet slots_of(const Team& team) const;
  /// The first member of each running team that has one of these members.
  SlotSet running_teams_of(const SlotSet& members) const;
  /// The lowest berth that no team has. It is `berths_made` unless a team is gone and has no successor.
  std::uint32_t first_empty_berth() const;
  /// The places that the team has gone on without, in ascending order.
  std::vector<std::uint32_t> dropped_places(const Team& team) const;

  /// Vacates the seats of the `lost`, and halts their teams and those of the `struck`. A team that is left without a
  /// member is gone.
  void halt(const SlotSet& lost, const SlotSet& struck, TableStore* store);
  /// Begins the next epoch of this member's team, or with `kNoSlot` the first of a new one. A newcomer takes the seat
  /// that its slot had, else the first vacant one, else a new one. Seats that stay vacant are dropped.
  /// A new team `is_successor` if the job has had and lost one of its slots.
  void resume(Slot member, std::vector<Slot> newcomers, bool is_successor, TableStore* store);
  /// The berths of the teams that are gone and have no successor.
  SlotSet vacant_berths() const;
  /// A successor gets the berth of a team that is gone, if there is one, and preferably that of its own first slot.
  std::uint32_t take_berth(Slot first, bool is_successor);

  std::uint32_t team_size = 0;   ///< As in `Shape`.
  std::uint32_t teams_made = 0;  ///< The number that the next new team gets.
  std::uint32_t berths_made = 0;
  Table<Team> teams{};  ///< In ascending order of number.
  Table<Seat> seats{};  ///< In ascending order of team and place.

  bool operator==(const Roster&) const = default;
};

}  // namespace sennit::membership
