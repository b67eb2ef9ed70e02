#include "night/process/report.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "night/process/arguments.hpp"

namespace sennit::night {
namespace {

constexpr double kMebibyte = 1 << 20;
/// What 1 Gbit/s carries in full UDP packets at an MTU of 1,500 bytes, with no header of the library's own.
constexpr double kGigabitPayloadBytesPerSecond = 1e9 / 8 * 1472 / 1514;

double milliseconds(Duration duration) { return 1e3 * to_seconds(duration); }
double gigabytes(const Totals& totals) { return static_cast<double>(totals.tally.bytes) / 1e9; }

std::uint64_t count(const Library::Counters& counters, std::string_view name) {
  const auto found = std::ranges::find(counters, name, &Library::Counters::value_type::first);
  return found == counters.end() ? 0 : found->second;
}

/// The counters named `route_*` say how many ranks used that provider.
std::string routes(const Library::Counters& counters) {
  constexpr std::string_view kPrefix = "route_";
  std::string text;
  for (const auto& [name, ranks] : counters) {
    if (!name.starts_with(kPrefix) || ranks == 0) continue;
    text += fmt::format("{}{} ({} ranks)", text.empty() ? "" : ", ", name.substr(kPrefix.size()), ranks);
  }
  return text.empty() ? "none" : text;
}

}  // namespace

std::string Report::json() const {
  nlohmann::ordered_json fields = {
      {"library", library},
      {"pattern", pattern_name(options.pattern)},
      {"ranks", place.ranks},
      {"steps", options.steps},
      {"step_bytes", options.step_bytes},
      {"seed", options.seed},
      {"wrong", totals.tally.wrong},
      {"wall_s", to_seconds(steps.wall)},
      {"second_half_s", to_seconds(steps.second_half)},
      {"p50_step_ms", milliseconds(steps.p50)},
      {"p99_step_ms", milliseconds(steps.p99)},
      {"slowest_step_ms", milliseconds(steps.slowest)},
      {"slowest_step", steps.slowest_step},
      {"bytes", totals.tally.bytes},
      {"messages", totals.tally.messages},
      {"reads", totals.tally.reads},
      {"writes", totals.tally.writes},
      {"atomics", totals.tally.atomics},
      {"cpu_s", to_seconds(totals.cpu)},
      {"computing_s", to_seconds(totals.tally.computing)},
      {"cpu_s_per_gb", to_seconds(totals.cpu) / gigabytes(totals)},
      {"join_s", to_seconds(totals.longest_join)},
      {"peak_memory_bytes", totals.peak_bytes},
      {"library_peak_bytes", totals.library_peak_bytes},
      {"library_mean_bytes", totals.library_bytes / place.ranks},
  };
  if (recoveries) {
    fields["recoveries"] = recoveries->count;
    fields["recovery_s"] = to_seconds(recoveries->total);
    fields["longest_recovery_s"] = to_seconds(recoveries->longest);
  }
  if (busiest_port_bytes) {
    fields["busiest_port_bytes"] = *busiest_port_bytes;
    fields["line_rate_s"] = *busiest_port_bytes / kGigabitPayloadBytesPerSecond;
  }
  if (cipher) {
    fields["cipher"] = cipher->code;
    fields["processor"] = cipher->processor;
  }
  for (const auto& [name, value] : counters) fields[name] = value;
  if (timeline) fields["timeline"] = timeline->json();
  return fields.dump();
}

std::string Report::text() const {
  const Tally& tally = totals.tally;
  std::string text = timeline ? timeline->text() + '\n' : "";
  text += fmt::format("{} on {}: {} ranks, {} steps, seed {}\n", pattern_name(options.pattern), library, place.ranks,
                      options.steps, options.seed);
  text += fmt::format("  wall     {:.3f} s, after {:.2f} s to join\n", to_seconds(steps.wall),
                      to_seconds(totals.longest_join));
  text +=
      fmt::format("  step     median {:.2f} ms, 99th percentile {:.2f} ms, slowest {:.2f} ms (step {})\n",
                  milliseconds(steps.p50), milliseconds(steps.p99), milliseconds(steps.slowest), steps.slowest_step);
  text += fmt::format("  moved    {:.2f} GB in {} messages, {} reads, {} writes and {} atomics\n", gigabytes(totals),
                      tally.messages, tally.reads, tally.writes, tally.atomics);
  text += fmt::format("  CPU      {:.2f} s for each GB\n", to_seconds(totals.cpu) / gigabytes(totals));
  text += fmt::format("  memory   at most {:.1f} MiB a process, and {:.1f} MiB for the library\n",
                      totals.peak_bytes / kMebibyte, totals.library_peak_bytes / kMebibyte);
  if (!counters.empty()) {
    text += fmt::format("  routes   {}\n", routes(counters));
    text += fmt::format("  packets  {} sent, {} of them retransmissions; {} sessions failed\n",
                        count(counters, "packets_sent"), count(counters, "retransmissions"),
                        count(counters, "sessions_failed"));
  }
  if (cipher) text += fmt::format("  cipher   {}, on {}\n", cipher->code, cipher->processor);
  if (recoveries) {
    text += fmt::format("  failures {} {}, taking {:.2f} s\n", recoveries->count,
                        recoveries->count == 1 ? "recovery" : "recoveries", to_seconds(recoveries->total));
  }
  return text + fmt::format("  wrong    {}{}", tally.wrong, tally.wrong == 0 ? " (every byte was checked)" : "");
}

}  // namespace sennit::night
