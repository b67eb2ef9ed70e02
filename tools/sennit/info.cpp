// `sennit info`: the providers, limits and settings that a program started from this shell would get.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "command.hpp"
#include "processor.hpp"
#include "sennit/fabric.hpp"
#include "sennit/limits.hpp"
#include "sennit/statistics.hpp"
#include "wire/cipher_choice.hpp"

namespace sennit::tool {
namespace {

using Json = nlohmann::ordered_json;

Json to_json(const ProviderInfo& provider) {
  Json json{{"name", provider.name}, {"selected", provider.selected}, {"reason", provider.reason}};
  if (const auto& limits = provider.limits) {
    json["limits"] = {{"packet_bytes", limits->packet_bytes},   {"burst_packets", limits->burst_packets},
                      {"burst_pieces", limits->burst_pieces},   {"send_depth", limits->send_depth},
                      {"receive_bytes", limits->receive_bytes}, {"needs_registration", limits->needs_registration}};
  }
  return json;
}

Json gather(const Fabric& fabric) {
  Json report{{"version", SENNIT_VERSION},
              {"processor", describe_processor()},
              {"cipher", wire::describe_cipher(fabric.settings())}};
  for (const ProviderInfo& provider : fabric.providers()) report["providers"].push_back(to_json(provider));
  report["limits"] = {
      {"inject_bytes", Limits::inject_bytes}, {"pieces", Limits::pieces}, {"atomic_bytes", Limits::atomic_bytes}};
  for (const Settings::Description& setting : fabric.settings().describe()) {
    report["settings"][setting.variable] = {
        {"value", setting.value}, {"default", setting.default_value}, {"help", setting.help}};
  }
  Statistics{}.for_each([&](const char* name, const char* help, auto) { report["counters"][name] = help; });
  return report;
}

std::string in_a_line(const Json& object) {
  std::string line;
  for (const auto& [name, value] : object.items()) line += fmt::format(" {}={}", name, value.dump());
  return line;
}

void print_text(const Json& report) {
  fmt::print("Sennit {}\n\nProcessor  {}\nCipher     {}\n\nProviders\n", SENNIT_VERSION, report.value("processor", ""),
             report.value("cipher", ""));
  for (const Json& provider : report["providers"]) {
    const std::string verdict = provider["selected"] ? "selected" : "rejected: " + provider.value("reason", "");
    fmt::print("  {:8} {}\n", provider.value("name", ""), verdict);
    if (provider.contains("limits")) fmt::print("  {:8}{}\n", "", in_a_line(provider["limits"]));
  }
  fmt::print("\nLimits\n {}\n\nSettings (* differs from the default)\n", in_a_line(report["limits"]));
  for (const auto& [variable, setting] : report["settings"].items()) {
    fmt::print("{} {:32} {}\n", setting["value"] == setting["default"] ? ' ' : '*',
               variable + "=" + setting.value("value", ""), setting.value("help", ""));
  }
  fmt::print("\nCounters (`sennit stat PID --json` reads them)\n");
  for (const auto& [name, help] : report["counters"].items()) fmt::print("  {:32} {}\n", name, help.get<std::string>());
}

void define_info(CLI::App& command) {
  const CLI::Option* as_json = command.add_flag("--json")->description("Print JSON");
  command.callback([as_json] {
    const Fabric fabric;
    const Json report = gather(fabric);
    if (*as_json) return fmt::print("{}\n", report.dump(2));
    print_text(report);
  });
}

const Command kInfo("info", "Show the providers, limits, settings and counters", define_info);

}  // namespace
}  // namespace sennit::tool
