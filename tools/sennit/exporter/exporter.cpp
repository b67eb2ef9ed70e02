// `sennit exporter`: serves Prometheus the counters of whatever jobs run on this machine, and stays up between them.
#include <fmt/core.h>
#include <unistd.h>

#include <climits>
#include <mutex>
#include <thread>

#include "base/clock.hpp"
#include "command.hpp"
#include "exporter/job_ledger.hpp"
#include "top/metrics_server.hpp"

namespace sennit::tool {
namespace {

[[noreturn]] void run_exporter(const std::string& place, std::chrono::duration<double> period) {
  std::array<char, HOST_NAME_MAX + 1> host{};
  gethostname(host.data(), host.size() - 1);
  JobLedger ledger(host.data());
  std::mutex guard;
  MetricsServer server(place, [&] {
    const std::scoped_lock locked(guard);
    return ledger.metrics();
  });
  // A scrape never waits for a process, and no number of scrapes costs the jobs anything.
  std::thread([&] { server.serve_for_ever(); }).detach();
  for (;; std::this_thread::sleep_for(period)) {
    try {
      const std::vector<Sighting> sightings = scan_machine();
      const std::scoped_lock locked(guard);
      ledger.take(sightings, now());
    } catch (const std::exception& error) {
      fmt::print(stderr, "sennit exporter: a scan failed: {}\n", error.what());  // As when a job takes all the memory.
    }
  }
}

void define_exporter(CLI::App& command) {
  const auto place = std::make_shared<std::string>("9464");
  const auto seconds = std::make_shared<double>(5);
  command.add_option("--listen", *place, "Where to serve /metrics, on loopback unless an address is given")
      ->type_name("[ADDRESS:]PORT")
      ->capture_default_str();
  command.add_option("--period", *seconds, "Seconds between two scans of the machine's processes")
      ->check(CLI::Range(0.1, 3600.0))
      ->capture_default_str();
  command.callback([=] { run_exporter(*place, std::chrono::duration<double>(*seconds)); });
}

const Command kExporter("exporter", "Serve Prometheus the counters of this machine's jobs, also between jobs",
                        define_exporter);

}  // namespace
}  // namespace sennit::tool
