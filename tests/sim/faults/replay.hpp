// The kinds of seeded run, by the names that `sennit sim` gives them.
#pragma once

#include <span>

#include "sim/faults/fault_run.hpp"

namespace sennit::sim {

struct KindOfRun {
  const char* name;
  const char* help;
  Run run;
};

std::span<const KindOfRun> kinds_of_run();
/// The command that tells the story of that run, whatever the environment's settings are.
std::string replay_command(Run run, std::uint64_t seed, Mode mode);

}  // namespace sennit::sim
