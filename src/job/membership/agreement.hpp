// Agreement on the one change that ends a view: single-decree Paxos (Lamport, 1998) among that view's members.
//
// A member keeps a tally of all the votes that it has heard of, its own included. Tallies merge in any order and by any
// route, as in ULFM's agreement (Herault et al., 2015), so nothing here depends on the tree or on time.
//
// The leader proposes once every member has promised or is accused: the highest earlier proposal if there is one, and
// otherwise what the members' wishes call for. The change is decided once every member has accepted it or is accused.
// Accusations may be wrong, but never make two members decide differently. A fresh proposal waits until each of the
// accused has refuted, has exited, or has been found silent by a quorum (see silences.hpp).
//
// Both steps need a quorum: a majority of the view, or exactly half if that includes its first member, as in
// dynamic-linear voting (Jajodia and Mutchler, 1990). So of the sides of a partition at most one goes on. A minority
// may go on too, where `Minority` allows it.
#pragma once

#include <map>
#include <optional>

#include "job/membership/minority.hpp"
#include "job/membership/slot_set.hpp"

namespace sennit::membership {

/// What a process's application is waiting for.
enum class Wish : std::uint8_t {
  none,    ///< The application is working, and waits for nothing.
  finish,  ///< It waits for all members to have finished.
  // In these it has given up the last epoch, and its endpoints for the next one are open.
  replace_all,   ///< It wants to go on once every vacancy is filled.
  replace_some,  ///< It wants to go on with the replacements that have come.
  shrink,        ///< It wants to go on without replacements. An elastic job takes its spares all the same.
};

inline bool is_ready(Wish wish) { return wish >= Wish::replace_all; }

struct Ballot {
  std::uint32_t round = 0;  ///< The ballot's round, counting from 1. It is 0 if there is no ballot.
  Slot leader = 0;

  auto operator<=>(const Ballot&) const = default;
};

/// What the leader knows besides the votes.
struct Situation {
  const View& view;
  const SlotSet& present;  ///< The members whose votes are awaited.
  const Minority& minority;
  bool revoked;
  bool suspects_may_go;  ///< Whether the members that are not `present` may be written off.
  /// The replacements that are ready to be admitted: at most one for a slot, and in the order of slots.
  std::vector<Member> candidates;
  TableStore* store = nullptr;
  SlotSet leaving{}, struck{};  ///< As in `News`.
  /// The spares that were waiting just before this view. They are worth a short wait, while they learn of it.
  SlotSet expected_spares{};
  bool has_called_roll = false;  ///< Whether the `candidates` have only just been asked.
  SlotSet unsaved{};             ///< As in `News`.
};

/// What the members of a halted team, in an elastic job, ask of its next epoch.
struct Demand {
  std::uint32_t size = 0;  ///< The size up to which the team wants to grow.
  SavedNames checkpoints{};

  bool operator==(const Demand&) const = default;
};

struct Tally {
  void merge(const Tally& other);
  /// Adds this member's own vote: it promises and accepts what it may, and states its wish and its open checkpoints.
  void vote(Slot self, Wish wish, Phase phase, const SavedNames& own_checkpoints = {});
  void add_demand(Slot team, const Demand& demand);
  /// Takes the leader's next step: opens a ballot, proposes or decides. Returns the change once it is decided.
  std::optional<Change> lead(Slot self, const Situation& situation);
  /// For the leader: whether there will never be a quorum, and the rest may not go on without one.
  bool hopeless(const Situation& situation) const;
  const Change* latest_proposal() const { return proposed.round != 0 ? &proposal : nullptr; }
  bool operator==(const Tally&) const = default;

  /// The highest ballot that has been opened, and the highest in which something has been proposed.
  Ballot promised, proposed;
  Change proposal;
  /// The members that have promised in the ballot `promised`, and those that have accepted in `proposed`.
  SlotSet promisers, acceptors;
  SlotSet waiting;     ///< The members that wish to finish, in a running view, or to go on, in a halted one.
  SlotSet may_shrink;  ///< The members in `waiting` that would go on with slots left vacant.
  bool wants_replacements = false;
  bool lacks_team = false;           ///< Whether a member that wishes to finish requires a berth that has no team.
  SavedNames checkpoints{};          ///< The names that every member in `waiting` has given `Membership::set_wish`.
  std::map<Slot, Demand> demands{};  ///< For each team with members in `waiting`, by the lowest of its slots.
};

bool is_quorum(const View& view, const SlotSet& slots);

}  // namespace sennit::membership
