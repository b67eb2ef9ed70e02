#pragma once

#include "command.hpp"

namespace sennit::tool::bench {

/// A subcommand of `sennit bench`. Each has one static instance in its own file, so adding one touches nothing else.
class Benchmark {
 public:
  Benchmark(const char* name, const char* summary, Command::Define define);
};

/// Adds --sizes, which takes a list.
void add_sizes(CLI::App& app, std::vector<std::size_t>& sizes);

}  // namespace sennit::tool::bench
