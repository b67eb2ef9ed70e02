#include "sim/faults/replay.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "sim/storage/power_cuts.hpp"
#include "sim/survival/survival_run.hpp"

namespace sennit::sim {
namespace {

constexpr KindOfRun kKindsOfRun[] = {
    {"faults", "Check the promises under seeded faults", run_faults},
    {"suspensions", "Check the promises while a whole job is suspended and wakes raggedly", run_suspension},
    {"survival", "Check collectives and recovery under seeded faults", run_survival},
    {"power-cuts", "Check checkpoints on disk under seeded faults", run_power_cuts},
    {"elastic", "Check spares, growing, leaving and teams under seeded faults", run_elastic},
    {"notices", "Check that notice ends the wait for a replacement", run_notices},
    {"checkpoints", "Check saves and restores under seeded faults", run_checkpoints},
};

}  // namespace

std::span<const KindOfRun> kinds_of_run() { return kKindsOfRun; }

std::string replay_command(Run run, std::uint64_t seed, Mode mode) {
  const auto* found = std::ranges::find(kKindsOfRun, run, &KindOfRun::run);
  if (found == std::end(kKindsOfRun)) throw std::invalid_argument("add this kind of run to kKindsOfRun");
  return fmt::format("sennit sim {} --seed {} --mode {} --trace", found->name, seed,
                     kModeNames[static_cast<std::size_t>(mode)]);
}

}  // namespace sennit::sim
