// Whom a member watches while a call waits for others to begin it.
//
// A member's watchers are spread over the whole group, since those of one machine or rack may all stop together. A
// watch costs a session, so nearly all watches are mutual, and two then share one.
#pragma once

#include <vector>

#include "job/collectives/hierarchy.hpp"

namespace sennit::collectives {

/// By how many others each member is watched, if the group has so many.
inline constexpr std::uint32_t kWatchers = 8;

/// The members that this one watches. They begin with the next by position, round the end.
std::vector<Rank> watched_members(const Hierarchy& tree, Rank member);

}  // namespace sennit::collectives
