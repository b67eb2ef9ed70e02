#pragma once

#include "command.hpp"

namespace sennit::tool::bench {

/// A subcommand of `sennit bench`.
using Benchmark = Subcommand<struct Bench>;

/// Adds --sizes, which takes a list.
void add_sizes(CLI::App& app, std::vector<std::size_t>& sizes);

}  // namespace sennit::tool::bench
