// Fault runs in which most data goes by lanes.
#pragma once

#include "sim/faults/plan.hpp"

namespace sennit::sim {

/// Of the runs with lanes, those with an even seed also have detours and broken flows.
inline constexpr std::uint64_t kFirstLaneSeed = 4 * kFirstSeedWithDetours;

/// From here on no transfer is large enough to be spread, so lanes get only the turns of many peers.
inline constexpr std::uint64_t kFirstTurnSeed = kFirstLaneSeed + kFirstSeedWithDetours / 2;

inline bool has_lanes(std::uint64_t seed) { return seed - kFirstLaneSeed < kFirstSeedWithDetours; }

void add_lanes(Plan& plan, std::uint64_t seed, Random& random);

}  // namespace sennit::sim
