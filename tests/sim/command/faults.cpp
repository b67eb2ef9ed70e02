#include "sim/command/faults.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "sennit/settings.hpp"
#include "sim/faults/replay.hpp"
#include "sim/faults/seed_sweep.hpp"
#include "sim/survival/combined_plan.hpp"

namespace sennit::tool {
namespace {

struct Arguments {
  sim::SeedSweepOptions sweep;
  std::string_view name;  ///< Of the subcommand.
  std::string mode{};     ///< One of `kModeNames`, or empty for that of the settings.
  bool trace = false, json = false;

  template <class Visit>
  void for_each_mark(const sim::Marks& marks, Visit visit) const {
    if (name == "power-cuts") return marks.for_each_of_power_cuts(visit);
    const bool survival = name != "faults" && name != "suspensions";
    survival ? marks.for_each_of_survival(visit) : marks.for_each(visit);
    if (name == "checkpoints") marks.for_each_of_checkpoints(visit);
    if (name == "elastic" || name == "notices") marks.for_each_of_elastic(visit);
    if (survival && sweep.first_seed >= sim::kFirstCombinedSeed) marks.for_each_of_combined(visit);
  }
};

std::string replay_command(const Arguments& arguments, const sim::Finding& finding) {
  return sim::replay_command(arguments.sweep.run, finding.seed, arguments.sweep.mode);
}

sim::SeedSweepResult run_traced(const sim::SeedSweepOptions& sweep) {
  const std::uint64_t seed = sweep.first_seed;
  // If the library crashes, the trace is complete up to there.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const sim::RunResult run = sweep.run(seed, {sweep.mode, stdout});
  sim::SeedSweepResult result{.runs = 1, .trace_hash = run.trace_hash, .marks = run.marks};
  if (!run.checker.empty()) result.findings.push_back({seed, run.checker, run.violation});
  return result;
}

void print_json(const Arguments& arguments, const sim::SeedSweepResult& result) {
  nlohmann::ordered_json json{{"simulated", true},
                              {"mode", arguments.mode},
                              {"runs", result.runs},
                              {"trace_hash", fmt::format("{:016x}", result.trace_hash)},
                              {"violations", nlohmann::json::array()}};
  for (const sim::Finding& finding : result.findings) {
    json["violations"].push_back({{"seed", finding.seed},
                                  {"checker", finding.checker},
                                  {"violation", finding.violation},
                                  {"replay", replay_command(arguments, finding)}});
  }
  arguments.for_each_mark(result.marks, [&](const char* name, std::uint64_t count) { json["marks"][name] = count; });
  fmt::print("{}\n", json.dump(2));
}

void print_text(const Arguments& arguments, const sim::SeedSweepResult& result) {
  std::string unreached;
  arguments.for_each_mark(result.marks, [&](const char* name, std::uint64_t count) {
    if (count == 0) return unreached.append(" ").append(name), void();
    fmt::print("{:>14}  {}\n", count, name);
  });
  fmt::print("marks not reached:{}\n", unreached.empty() ? " none" : unreached);
  for (const sim::Finding& finding : result.findings) {
    fmt::print("VIOLATION of {} {}\n  replay: {}\n", finding.checker, finding.violation,
               replay_command(arguments, finding));
  }
  fmt::print("{} simulated runs, {} violations, mode {}, trace hash {:016x}\n", result.runs, result.findings.size(),
             arguments.mode, result.trace_hash);
}

void define_sweep(CLI::App& command, const std::shared_ptr<Arguments>& arguments) {
  sim::SeedSweepOptions& sweep = arguments->sweep;
  command.add_option("--seed", sweep.first_seed,
                     "The first run's seed; the others follow it. From 1000000000 on, runs have hubs");
  auto* runs = command.add_option("--runs", sweep.runs, "How many runs");
  command.add_option("--jobs", sweep.jobs, "Worker processes")->check(CLI::Range(1, 256));
  command.add_option("--violations", sweep.most_violations, "Stop after so many")->check(CLI::Range(1, 1000));
  command.add_option("--mode", arguments->mode, "As SENNIT_ENCRYPT says by default; `drawn` lets each seed decide")
      ->transform(
          CLI::IsMember(std::vector<std::string>(sim::kModeNames.begin(), sim::kModeNames.end()), CLI::ignore_case));
  auto* json = command.add_flag("--json", arguments->json, "Print JSON");
  command.add_flag("--trace", arguments->trace, "Tell the story of one run")->excludes(runs, json);
  command.callback([arguments] {
    if (arguments->mode.empty()) arguments->mode = Settings::from_environment().encrypt ? "encrypted" : "plain";
    arguments->sweep.mode = sim::Mode(std::ranges::find(sim::kModeNames, arguments->mode) - sim::kModeNames.begin());
    const sim::SeedSweepResult result =
        arguments->trace ? run_traced(arguments->sweep) : sim::run_seed_sweep(arguments->sweep);
    arguments->json ? print_json(*arguments, result) : print_text(*arguments, result);
    if (!result.findings.empty()) throw CLI::RuntimeError(1);
  });
}

}  // namespace

void define_seeded_runs(CLI::App& sim) {
  for (const sim::KindOfRun& kind : sim::kinds_of_run()) {
    define_sweep(*sim.add_subcommand(kind.name, kind.help),
                 std::make_shared<Arguments>(Arguments{.sweep = {.run = kind.run}, .name = kind.name}));
  }
}

}  // namespace sennit::tool
