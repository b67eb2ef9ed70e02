// Agreement on the one change that ends a view: single-decree Paxos (Lamport, 1998) among that view's members.
//
// The leader is the first member that is not suspected. It opens a ballot, and proposes once every member has promised
// or is suspected: the change that was accepted in the highest ballot if there is one, and otherwise what the members'
// wishes call for. The change is decided once every member has accepted it or is suspected. Both steps need a quorum.
// Suspicion may be wrong, and then costs a member its place, but never makes two members decide differently.
//
// A quorum is a majority of the view, or exactly half if that includes its first member, as in dynamic-linear voting
// (Jajodia and Mutchler, 1990). So of the sides of a partition at most one goes on.
//
// A minority may go on too, where `Minority` allows it.
#pragma once

#include <map>
#include <optional>

#include "recovery/minority.hpp"
#include "recovery/report.hpp"

namespace sennit::recovery {

class Agreement {
 public:
  /// What the rest of the membership protocol knows.
  struct Situation {
    const View& view;
    const Suspicions& suspicions;
    bool revoked;
    const Minority& minority;
    const std::vector<Member>& candidates;  ///< Those that are ready, in any order.
  };

  explicit Agreement(Slot self) : self_(self) {}

  const Vote& vote() const { return vote_; }
  void set_wish(Wish wish) { vote_.wish = wish; }
  /// Forgets all but the wish, for the next view.
  void restart();
  /// Takes another member's vote, which asks for a promise if its ballot is higher, and for acceptance likewise.
  void take(Slot voter, std::uint64_t sequence, const Vote& vote);
  /// Does what the leader can do now. Returns the change once it is decided.
  std::optional<Change> lead(const Situation& situation);

  /// Whether so many are gone that there will never be a quorum, and the rest may not go on without one.
  bool hopeless(const Situation& situation) const;
  static bool has_quorum(const View& view, const Suspicions& suspicions);

 private:
  struct Heard {
    std::uint64_t sequence = 0;
    Vote vote;
  };

  const Vote* vote_of(Slot slot) const;
  /// Whether every member that is not suspected has this ballot in the given field, and they are a quorum.
  bool all_have(const Situation& situation, Ballot Vote::* field) const;
  /// The change that was accepted in the highest ballot, or null.
  const Change* latest_accepted() const;
  std::optional<Change> choose(const Situation& situation) const;
  std::optional<Change> choose_resumption(const Situation& situation) const;
  bool any_wishes(const View& view, Wish wish) const;

  Slot self_;
  Vote vote_;
  std::map<Slot, Heard> others_;
};

}  // namespace sennit::recovery
