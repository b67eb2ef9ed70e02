#pragma once

#include <CLI/CLI.hpp>

namespace sennit::tool {

/// Adds `faults`, `survival` and the other seeded runs to `sennit sim`.
void define_seeded_runs(CLI::App& sim);

}  // namespace sennit::tool
