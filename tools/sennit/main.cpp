#include <fmt/core.h>

#include "command.hpp"

int main(int argc, char** argv) try {
  CLI::App app("Sennit: reliable messages, remote memory and atomics for clusters", "sennit");
  app.set_version_flag("--version", SENNIT_VERSION);
  sennit::tool::Command::add_all(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "sennit: {}\n", error.what());
  return 1;
}
