#pragma once

#include "sim/faults/fault_run.hpp"

namespace sennit::sim {

/// The seeds from here to twice this have jobs of up to 28 machines and 140 ranks, with trees of up to eight levels,
/// and lose several neighbouring machines at once.
inline constexpr std::uint64_t kFirstWideSurvivalSeed = 500'000'000;
/// The seeds from here to twice this also have a host, often the leader's, whose link loses most packets for a while.
inline constexpr std::uint64_t kFirstLossySurvivalSeed = 200'000'000;
/// In the seeds from here to twice this, reports name all their tables, as those of a large job do. The same holds so
/// far into the two ranges above.
inline constexpr std::uint64_t kFirstSurvivalSeedWithTables = 50'000'000;

/// One job that runs collectives and recovers, while its ranks are killed, paused and cut off, also in the middle of an
/// agreement. It checks that all see the same views, that every survivor learns of a failure within 10 s, that short
/// faults cost nothing, that only those are written off whom a quorum has missed for long, that every answer is right,
/// and that in the end nobody is left waiting.
RunResult run_survival(std::uint64_t seed, const RunOptions& options = {});

/// The same job and faults, but the job saves and restores a checkpoint, and faults seek out those moments. It also
/// checks that no version that has returned is lost or mixed with another, unless more has failed than there are
/// copies.
RunResult run_checkpoints(std::uint64_t seed, const RunOptions& options = {});

/// The same faults in an elastic job, which has teams in half of the runs. Spares come at any time, and teams resize
/// and lose members on notice. It also checks the rules of the roster, and that only teams that were struck halt.
RunResult run_elastic(std::uint64_t seed, const RunOptions& options = {});

/// The same faults in a plain or an elastic job, some of whose ranks get notice while they wait for a late replacement.
/// It also checks that they do not wait for it, if they may shrink or all have notice.
RunResult run_notices(std::uint64_t seed, const RunOptions& options = {});

}  // namespace sennit::sim
