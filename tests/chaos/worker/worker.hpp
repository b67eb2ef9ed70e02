#pragma once

#include <CLI/CLI.hpp>

#include "chaos/worker/library.hpp"

namespace sennit::chaos {

/// Gives the command a worker's options, and makes it run one incarnation over this library until its time is up or
/// SIGTERM.
void define_worker(CLI::App& command, const OpenLibrary& open);

}  // namespace sennit::chaos
