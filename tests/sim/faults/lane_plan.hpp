// Fault runs in which most data goes by lanes.
#pragma once

#include "sim/faults/plan.hpp"

namespace sennit::sim {

/// Of the runs with lanes, those with an even seed also have detours and broken flows.
inline constexpr std::uint64_t kFirstLaneSeed = 4 * kFirstSeedWithDetours;

inline bool has_lanes(std::uint64_t seed) { return seed - kFirstLaneSeed < kFirstSeedWithDetours; }

void add_lanes(Plan& plan, Random& random);

}  // namespace sennit::sim
