// `sennit doctor [HOST]`: what would keep jobs from running well here, or between here and there, and the remedies.
#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/clock.hpp"
#include "base/interface.hpp"
#include "base/port_range.hpp"
#include "command.hpp"
#include "doctor/machine.hpp"
#include "doctor/path.hpp"
#include "doctor/survey.hpp"
#include "job/bootstrap/hosts.hpp"
#include "sennit/status.hpp"

namespace sennit::tool::doctor {
namespace {

constexpr std::uint16_t kUsualPort = 7470;

struct Options {
  std::string host;
  std::uint16_t port = 0;
  unsigned wait_seconds = 30;
  bool json = false;
  bool survey = false;
};

const char* name_of(Grade grade) { return grade == Grade::ok ? "ok" : grade == Grade::note ? "note" : "PROBLEM"; }

/// The other doctor's port is ours, unless the text names one.
std::string with_port(const std::string& host, std::uint16_t port) {
  const auto colons = std::ranges::count(host, ':');
  if (colons == 0 || host.ends_with(']')) return fmt::format("{}:{}", host, port);
  return colons == 1 || host.starts_with('[') ? host : fmt::format("[{}]:{}", host, port);
}

Findings examine_path_to_host(const Options& options, Settings settings) try {
  if (!bootstrap::has_network(settings.providers))
    return {{"path", Grade::problem, "with only shm, no job reaches another machine", "add udp to SENNIT_PROVIDERS"}};
  settings.port = options.port != 0 ? options.port : moved_into(settings.port_range, kUsualPort);
  const std::string host = with_port(options.host, settings.port);
  if (settings.interface.empty()) settings.interface = bootstrap::interface_towards(host, {}, now());
  const std::vector<Interface> interfaces = list_interfaces();
  const Address other = bootstrap::resolve_root(host, choose_interface(interfaces, settings.interface).address, now());
  const std::vector<Interface> adapters = listed_adapters(settings);
  const auto facing =
      std::ranges::find_if(adapters, [&](const Interface& each) { return each.subnet_contains(other); });
  const Link named{facing != adapters.end() ? static_cast<std::size_t>(facing - adapters.begin()) : 0, other};
  const Address here = adapters[named.adapter].address;
  if (other == Address{here.ip, settings.port}) throw Error(Errc::invalid_argument, options.host + " is this machine");
  settings.port_range.reserved = other.port;  // The other doctor may be on this machine.
  if (!options.json) fmt::print(stderr, "waiting for the doctor at {} ...\n", other.to_string());
  return examine_path(settings, named, std::chrono::seconds(options.wait_seconds));
} catch (const Error& error) {
  return {{"path", Grade::problem, error.what(), "name another machine, by its address if need be, and a free --port"}};
}

Findings examine(const Options& options) {
  Settings settings;
  try {
    settings = Settings::from_environment();
  } catch (const Error& error) {
    return {{"settings", Grade::problem, error.what(), "correct or unset it; `sennit info` then lists all settings"}};
  }
  if (options.survey) return survey_job(settings);
  Findings findings = examine_machine(settings);
  if (!options.host.empty()) std::ranges::move(examine_path_to_host(options, settings), std::back_inserter(findings));
  return findings;
}

void print_text(const Findings& findings) {
  for (const Finding& finding : findings) {
    fmt::print("{:<8} {:<20} {}\n", name_of(finding.grade), finding.subject, finding.text);
    if (!finding.remedy.empty()) fmt::print("{:<29} remedy: {}\n", "", finding.remedy);
  }
}

void print_json(const Findings& findings) {
  nlohmann::ordered_json all;
  for (const Finding& finding : findings) {
    all.push_back({{"subject", finding.subject},
                   {"grade", name_of(finding.grade)},
                   {"text", finding.text},
                   {"remedy", finding.remedy}});
  }
  fmt::print("{}\n", all.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

const Command kDoctor("doctor", "Check this machine, or the path to another, and suggest remedies", [](CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("host", options->host, "HOST or HOST:PORT of a machine that runs `sennit doctor THIS-HOST` too");
  app.add_option("--port", options->port, "The port for the test; by default 7470, or one of SENNIT_PORT's range")
      ->check(CLI::Range(1, 65535));
  app.add_option("--wait", options->wait_seconds, "Seconds to wait for the other side")->capture_default_str();
  app.add_flag("--survey", options->survey, "As every rank of a job: try all pairs of machines, and name the bad ones")
      ->excludes("host");
  app.add_flag("--json", options->json, "Print JSON");
  app.footer("The exit status is 1 if there is a PROBLEM. A note does not stop jobs from running.");
  app.callback([options] {
    const Findings findings = examine(*options);
    if (findings.empty()) return;
    options->json ? print_json(findings) : print_text(findings);
    if (std::ranges::count(findings, Grade::problem, &Finding::grade) > 0) throw CLI::RuntimeError(1);
  });
});

}  // namespace
}  // namespace sennit::tool::doctor
