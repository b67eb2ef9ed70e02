#include <fmt/core.h>

#include <map>
#include <string>

#include "command.hpp"

namespace sennit::tool {
namespace {

auto& commands() {
  static std::map<std::string, std::pair<const char*, Command::Define>> by_name;
  return by_name;
}

}  // namespace

Command::Command(const char* name, const char* summary, Define define) { commands()[name] = {summary, define}; }

void Command::add_all(CLI::App& app) {
  for (const auto& [name, command] : commands()) command.second(*app.add_subcommand(name, command.first));
}

}  // namespace sennit::tool

int main(int argc, char** argv) try {
  CLI::App app("Sennit: reliable messages, remote memory and atomics for clusters", "sennit");
  app.set_version_flag("--version", SENNIT_VERSION);
  app.require_subcommand(1);
  sennit::tool::Command::add_all(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "sennit: {}\n", error.what());
  return 1;
}
