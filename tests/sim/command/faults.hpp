#pragma once

#include <CLI/CLI.hpp>

namespace sennit::tool {

/// `sennit sim faults`.
void define_sim_faults(CLI::App& command);
void define_sim_survival(CLI::App& command);
void define_sim_elastic(CLI::App& command);
void define_sim_notices(CLI::App& command);
void define_sim_checkpoints(CLI::App& command);
void define_sim_power_cuts(CLI::App& command);

}  // namespace sennit::tool
