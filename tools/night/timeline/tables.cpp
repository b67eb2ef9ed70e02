// The timeline for people to read. It is made from the JSON, so the two cannot differ.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "night/timeline/timeline.hpp"

namespace sennit::night {
namespace {

using Fields = nlohmann::ordered_json;

constexpr std::size_t kLongestTailsShown = 5;

double number(const Fields& fields, const char* name) { return fields.at(name).get<double>(); }
std::string word(const Fields& fields, const char* name) { return fields.at(name).get<std::string>(); }

std::string phase_table(const Fields& phases) {
  std::string text = fmt::format("  {:<22}{:>7}{:>12}{:>12}{:>12}{:>12}{:>12}{:>12}\n", "mean ms, by machines", "count",
                                 "half began", "all began", "half done", "90% done", "all done", "over");
  for (const Fields& phase : phases) {
    text += fmt::format("  {:<22}{:>7}", word(phase, "phase"), number(phase, "count"));
    for (const char* name : {"half_began_s", "all_began_s", "half_s", "p90_s", "last_s", "over_s"})
      text += fmt::format("{:>12.2f}", 1e3 * number(phase, name));
    text += '\n';
  }
  return text;
}

std::string share_table(const Fields& phases, const std::string& whose) {
  std::string heading = fmt::format("  {:<22}", "% of the " + whose + "' time");
  std::string columns = fmt::format("  {:<22}", "");
  std::vector<std::string> rows;
  for (const Fields& phase : phases) {
    if (!phase.contains("up_to_p90")) continue;
    heading += fmt::format("{:>18}", word(phase, "phase"));
    columns += fmt::format("{:>12}{:>6}", "to 90%", "tail");
    for (std::size_t row = 0; const auto& [name, share] : phase["up_to_p90"][whose].items()) {
      if (row == rows.size()) {
        std::ranges::replace(rows.emplace_back(fmt::format("  {:<22}", name)), '_', ' ');
      }
      rows[row++] += fmt::format("{:>12.1f}{:>6.1f}", 100 * share.get<double>(),
                                 100 * number(phase["after_p90"][whose], name.c_str()));
    }
  }
  std::string text = heading + '\n' + columns + '\n';
  for (const std::string& row : rows) text += row + '\n';
  return text;
}

std::string request_table(const Fields& requests) {
  std::string text =
      fmt::format("  {:<22}{:>10}{:>12}{:>12}{:>12}\n", "request", "last in, %", "count", "median, ms", "99%, ms");
  for (const Fields& request : requests) {
    text += fmt::format("  {:<22}{:>10.1f}", word(request, "request"), 100 * number(request, "last"));
    if (request.contains("count")) {
      text += fmt::format("{:>12.0f}{:>12.3f}{:>12.3f}", number(request, "count"), number(request, "p50_ms"),
                          number(request, "p99_ms"));
    }
    text += '\n';
  }
  return text;
}

std::string longest_tails(const Fields& stages) {
  const auto tail = [](const Fields& stage) { return number(stage, "last_s") - number(stage, "half_s"); };
  std::vector<Fields> steps;
  std::ranges::copy_if(stages, std::back_inserter(steps), [](const Fields& stage) { return stage.contains("step"); });
  std::ranges::stable_sort(steps, std::greater(), tail);
  steps.resize(std::min(steps.size(), kLongestTailsShown));
  std::string text = "  the last machine, in the steps where it was furthest behind the median\n";
  for (const Fields& step : steps) {
    const Fields& last = step["last"];
    text += fmt::format(
        "  step {}: machine {} by {:.2f} ms, {} ({:.0f}% idle, {:.0f}% stolen, {:.2f} times the requests); rank {}'s "
        "{}",
        number(step, "step"), number(last, "machine"), 1e3 * tail(step), word(last, "why"), 100 * number(last, "idle"),
        100 * number(last, "stolen"), number(last, "work"), number(last, "rank"), word(last, "request"));
    if (last.contains("peer")) {
      text += fmt::format(", with machine {} ({:.0f}% idle)", number(last["peer"], "machine"),
                          100 * number(last["peer"], "idle"));
    }
    text += '\n';
  }
  return text;
}

}  // namespace

std::string Timeline::text() const {
  const Fields all = json();
  const Fields& phases = all["phases"];
  const std::string tables =
      fmt::format("where the time went\n{}\n{}\n{}\n{}", phase_table(phases), share_table(phases, "cores"),
                  share_table(phases, "ranks"), request_table(all["requests"]));
  if (all["machines"] == 1) return tables;
  return fmt::format("{}\n{}  the clocks of {} machines were compared to within {:.2f} ms\n", tables,
                     longest_tails(all["stages"]), number(all, "machines"), number(all, "clock_error_ms"));
}

}  // namespace sennit::night
