// Agreement on the one change that ends a view: single-decree Paxos (Lamport, 1998) among that view's members.
//
// A member keeps a tally of all the votes that it has heard of, its own included. Tallies merge in any order and by any
// route, as in ULFM's agreement (Herault et al., 2015), so nothing here depends on the tree or on time.
//
// The leader proposes once every member has promised or is suspected: the highest earlier proposal if there is one, and
// otherwise what the members' wishes call for. The change is decided once every member has accepted it or is suspected.
// Suspicion may be wrong, and then costs a member its place, but never makes two members decide differently.
//
// Both steps need a quorum: a majority of the view, or exactly half if that includes its first member, as in
// dynamic-linear voting (Jajodia and Mutchler, 1990). So of the sides of a partition at most one goes on. A minority
// may go on too, where `Minority` allows it.
#pragma once

#include <optional>

#include "job/membership/minority.hpp"
#include "job/membership/slot_set.hpp"

namespace sennit::membership {

/// What a process's application is waiting for.
enum class Wish : std::uint8_t {
  none,    ///< It is working.
  finish,  ///< For all to have finished.
  // In these it has given up the last epoch, and its endpoints for the next one are open.
  replace_all,   ///< To go on once every vacancy is filled.
  replace_some,  ///< To go on with the replacements that have come.
  shrink,        ///< To go on without replacements.
};

inline bool is_ready(Wish wish) { return wish >= Wish::replace_all; }

struct Ballot {
  std::uint32_t round = 0;  ///< 0: none.
  Slot leader = 0;

  auto operator<=>(const Ballot&) const = default;
};

/// What the leader knows besides the votes.
struct Situation {
  const View& view;
  const SlotSet& present;  ///< The members that are not suspected.
  const Minority& minority;
  bool revoked;
  std::vector<Member> candidates;  ///< Those that are ready: at most one for a slot, and in the order of slots.
};

struct Tally {
  void merge(const Tally& other);
  /// Promises and accepts what this member may, and adds its wish.
  void vote(Slot self, Wish wish, Phase phase);
  /// Does what the leader can do now. Returns the change once it is decided.
  std::optional<Change> lead(Slot self, const Situation& situation);
  /// For the leader: whether there will never be a quorum, and the rest may not go on without one.
  bool hopeless(const Situation& situation) const;
  const Change* latest_proposal() const { return proposed.round != 0 ? &proposal : nullptr; }
  bool operator==(const Tally&) const = default;

  Ballot promised, proposed;  ///< The highest that was opened, and the highest in which something was proposed.
  Change proposal;
  SlotSet promisers, acceptors;  ///< In `promised` and in `proposed`.
  SlotSet waiting;               ///< Those that wish to finish, in a running view, or to go on, in a halted one.
  SlotSet may_shrink;            ///< Those of them that would go on with vacancies.
  bool wants_replacements = false;
};

bool is_quorum(const View& view, const SlotSet& slots);

}  // namespace sennit::membership
