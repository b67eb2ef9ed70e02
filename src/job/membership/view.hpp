// Who is in a job. A job's history is a sequence of views, each made from the last by one agreed change:
//
//     running -> halted -> ... -> halted -> running -> ... -> finished
//
// Members are lost only by a change to `halted`, and admitted only by a change to `running`, which begins an epoch.
// A halted job finishes only if all its members leave.
// This is the view of virtual synchrony (Birman and Joseph, 1987), with the primary-partition rule.
//
// In a job with teams, a change halts or resumes only those that it concerns, and the view is halted while any team is.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "job/membership/ending.hpp"
#include "job/membership/roster.hpp"
#include "job/membership/saved_names.hpp"
#include "job/membership/slot_set.hpp"
#include "job/tables/table.hpp"
#include "sennit/address.hpp"

namespace sennit::membership {

/// One process. Its replacement has the same slot, and differs in the rest.
struct Member {
  Slot slot = 0;
  /// The address at which it speaks the membership protocol. Its other endpoints have the same IP address.
  Address monitor;
  std::uint16_t application_port = 0;
  std::uint16_t collectives_port = 0;
  std::uint16_t wide_port = 0;  ///< That of the endpoint which reaches other teams, or 0 in a job without teams.
  std::uint32_t machine = 0;    ///< Its `MachineId`.
  /// The incarnation of those endpoints, in every epoch. The monitor has another, so that it is still heard, and
  /// told what has happened, once this one is refused.
  std::uint64_t incarnation = 0;

  Address application() const { return {monitor.ip, application_port}; }
  Address collectives() const { return {monitor.ip, collectives_port}; }
  Address wide() const { return {monitor.ip, wide_port}; }
  bool shares_machine(const Member& other) const { return monitor.ip == other.monitor.ip; }
  auto operator<=>(const Member&) const = default;
};

std::uint64_t hash_of(const Member& member);

enum class Phase : std::uint8_t { running, halted, finished };

struct Change {
  Phase phase = Phase::halted;
  Table<Slot> lost{};  ///< The slots of the members that the change removes, in ascending order.
  /// The replacements that the change admits. When the job runs again, vacancies that are not filled are closed.
  Table<Member> admitted{};
  SavedNames checkpoints{};  ///< In a change to `running`, the next view's `checkpoints`.
  /// In an elastic job, a member of each team that halts though it loses nobody, or of the one that runs again. A
  /// change to `running` that names none begins a new team.
  SlotSet teams{};
  Ending ending = Ending::finished;  ///< It counts only in a change to `finished`.

  bool operator==(const Change&) const = default;
};

/// How many of the latest processes to be replaced a job of this size remembers.
constexpr std::size_t most_replaced(std::size_t job_size) { return 1024 + job_size; }

struct View {
  /// The first view of a job. `members` is in the order of slots, from 0.
  static View found(const Table<Member>& members, Shape shape = {}, TableStore* store = nullptr);

  /// Whether the change is one that could follow this view. No other may be applied.
  bool allows(const Change& change) const;
  void apply(const Change& change, TableStore* store = nullptr);
  SlotSet slots() const;
  /// Where the slot's member is in `members`, or where it would be.
  std::size_t position_of(Slot slot) const;
  const Member* find(Slot slot) const;
  bool contains(const Member& member) const;
  bool is_vacant(Slot slot) const;
  /// The slots that have no member, in ascending order, in a job that began with `first_size`.
  std::vector<Slot> empty_slots(std::uint32_t first_size) const;
  /// Whether the job has lost this process, and has run without it since.
  bool has_replaced(const Member& process) const;
  bool is_elastic() const { return !roster.empty(); }
  bool has_teams() const { return roster.team_size != 0; }

  // These are about the team of a member, which is the whole job unless that has teams. Only an elastic job needs it
  // named.
  /// The team's members, in the order of their ranks.
  Table<Member> ranks_with(Slot member) const;
  /// The slots of the team's members that have been lost since it last ran.
  std::vector<Slot> vacancies_with(Slot member) const;
  /// The rank of the slot's member, if it is in the team.
  std::optional<int> rank_of(Slot slot, Slot member) const;
  std::uint32_t epoch_of(Slot member) const { return has_teams() ? roster.team_of(member)->epoch : epoch; }
  /// The ranks, in the view that began the team's last epoch, of the members that have been lost since.
  std::vector<int> ranks_lost_since(const View& before, Slot member = kNoSlot) const;
  /// The ranks of the `admitted`, in the view that has begun the team's epoch.
  std::vector<int> ranks_admitted(Slot member = kNoSlot) const;

  std::uint64_t job = 0;  ///< A number that tells this job from others that hold the same key. Never 0.
  std::uint32_t number = 0;
  std::uint32_t epoch = 0;  ///< How many recoveries there have been.
  Phase phase = Phase::running;
  /// The members, in ascending order of slot. While a job runs that is not elastic, a position is a rank.
  Table<Member> members{};
  /// The slots whose members have been lost since the job last ran, in ascending order. An elastic job keeps no slot
  /// open: its vacancies are seats in the `roster`.
  Table<Slot> vacant{};
  /// The slots of the replacements with which the epoch began. One of them may be the very process that had the slot
  /// in the epoch before: if it was written off before it heard of its admission, it is still a candidate.
  Table<Slot> admitted{};

  // What a replacement must know of the time before it came.
  /// The members that have been lost and not admitted again, oldest first. The last are those of the `vacant` slots. Of
  /// the others there are at most `most_replaced`. They may still be running.
  Table<Member> former{};
  SavedNames checkpoints{};  ///< The names that were saved as the epoch began.

  Roster roster{};
  Ending ending = Ending::finished;  ///< It counts only once the phase is `finished`.

  bool operator==(const View&) const = default;
};

}  // namespace sennit::membership
