#pragma once

#include <CLI/CLI.hpp>

namespace sennit::tool {

/// A subcommand of `sennit`. Each has one static instance in its own file, so adding one touches nothing else.
/// A callback that must end with another exit status than 0 throws `CLI::RuntimeError(status)`.
class Command {
 public:
  using Define = void (*)(CLI::App& subcommand);

  Command(const char* name, const char* summary, Define define);
  static void add_all(CLI::App& app);
};

}  // namespace sennit::tool
