// `sennit stat PID`: looks into a running process.
#include <fmt/core.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "command.hpp"
#include "observe/stat_channel.hpp"
#include "read_fields.hpp"

namespace sennit::tool {
namespace {

using nlohmann::json;

constexpr Duration kPatience = std::chrono::seconds(5);

std::string heading_of(pid_t process) {
  std::string name, kilobytes;
  std::ifstream status(fmt::format("/proc/{}/status", process));
  for (std::string word; status >> word;) {
    if (word == "Name:") status >> name;
    if (word == "VmRSS:") status >> kilobytes;
  }
  return fmt::format("process {} ({}), {} kB resident\n", process, name, kilobytes);
}

void define_stat(CLI::App& command) {
  const CLI::Option* pid = command.add_option("pid")->type_name("INT")->description("A process of yours")->required();
  CLI::Option* as_json = command.add_flag("--json")->description("Print JSON");
  const CLI::Option* as_metrics =
      command.add_flag("--prometheus")->description("Print Prometheus text")->excludes(as_json);
  command.callback([=] {
    std::vector<Inspection> endpoints;
    for (const std::string& report : observe::query_stat_channels(pid->as<pid_t>(), kPatience)) {
      const json whole = json::parse(report);
      read_fields(whole.is_array() ? whole : whole.at("endpoints"), endpoints);  // The first is of version 0.4.
    }
    if (*as_json) return fmt::print("{}", to_json(endpoints));
    if (*as_metrics) return fmt::print("{}", to_prometheus(endpoints));
    fmt::print("{}{}", heading_of(pid->as<pid_t>()), to_text(endpoints));
  });
}

const Command kStat("stat", "Look into a running process: traffic, losses, and what it waits for", define_stat);

}  // namespace
}  // namespace sennit::tool
