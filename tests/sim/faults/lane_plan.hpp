// Fault runs in which most data goes by lanes.
#pragma once

#include "sim/faults/plan.hpp"

namespace sennit::sim {

/// Of the runs with lanes, those with an even seed also have detours and broken flows.
inline constexpr std::uint64_t kFirstLaneSeed = 4 * kFirstSeedWithDetours;

/// From here on no transfer is large enough to be spread, and lanes get whole turns however few peers wait.
inline constexpr std::uint64_t kFirstTurnSeed = kFirstLaneSeed + kFirstSeedWithDetours / 2;
/// From here on the largest transfers are spread again, between such turns.
inline constexpr std::uint64_t kFirstMixedSeed = kFirstTurnSeed + kFirstSeedWithDetours / 10;

inline bool has_lanes(std::uint64_t seed) { return seed - kFirstLaneSeed < kFirstSeedWithDetours; }

void add_lanes(Plan& plan, std::uint64_t seed, Random& random);

}  // namespace sennit::sim
