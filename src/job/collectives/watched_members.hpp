// Whom a member watches while a call waits for others to begin it.
//
// A watch costs a session, and between machines also keepalives. So the members of a large machine watch each other,
// and only the machine as a whole is watched from outside: the sessions over the network grow with the machines, and
// not with the ranks.
#pragma once

#include <vector>

#include "job/collectives/hierarchy.hpp"

namespace sennit::collectives {

/// By how many others at least each member is watched, if the group has so many.
inline constexpr std::uint32_t kWatchers = 8;

/// The members that this one watches, in rising order. The next by position, round the end, is always among them.
std::vector<Rank> watched_members(const Hierarchy& tree, Rank member);

}  // namespace sennit::collectives
