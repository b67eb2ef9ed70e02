// Checks the rules of docs/growing.md against each change of an elastic job's view.
#pragma once

#include <map>
#include <set>

#include "job/membership/view.hpp"
#include "sim/faults/marks.hpp"

namespace sennit::sim {

class RosterChecker {
 public:
  explicit RosterChecker(Marks& marks) : marks_(marks) {}

  /// The program of this member has called `resize`, and its team may grow to this size.
  void resized(const membership::Member& member, std::uint32_t size) { wanted_[member] = size; }
  /// This member has failed, or has been dismissed or has revoked.
  void struck(const membership::Member& member) { struck_.insert(member); }
  void outage_began() { has_outage_ = true; }
  /// From now on any team may halt, since the faults can make anybody miss a team mate or a quorum.
  void allow_any_halt() { any_may_halt_ = true; }
  /// Throws `Violation`.
  void check(const membership::View& before, const membership::View& after);

 private:
  void check_team(const membership::View& before, const membership::View& after, const membership::Team& team);

  Marks& marks_;
  std::map<membership::Member, std::uint32_t> wanted_;
  std::set<membership::Member> struck_, admitted_;
  bool any_may_halt_ = false, has_outage_ = false;
};

}  // namespace sennit::sim
