#include "sim/command/faults.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "sim/faults/seed_sweep.hpp"
#include "sim/storage/power_cuts.hpp"
#include "sim/survival/combined_plan.hpp"
#include "sim/survival/survival_run.hpp"

namespace sennit::tool {
namespace {

struct Arguments {
  sim::SeedSweepOptions sweep;
  std::string_view name = "faults";  ///< Of the subcommand.
  bool trace = false, json = false;

  template <class Visit>
  void for_each_mark(const sim::Marks& marks, Visit visit) const {
    if (name == "power-cuts") return marks.for_each_of_power_cuts(visit);
    const bool survival = name != "faults";
    survival ? marks.for_each_of_survival(visit) : marks.for_each(visit);
    if (name == "checkpoints") marks.for_each_of_checkpoints(visit);
    if (name == "elastic" || name == "notices") marks.for_each_of_elastic(visit);
    if (survival && sweep.first_seed >= sim::kFirstCombinedSeed) marks.for_each_of_combined(visit);
  }
};

std::string replay_command(const Arguments& arguments, const sim::Finding& finding) {
  return fmt::format("sennit sim {} --seed {} --trace", arguments.name, finding.seed);
}

sim::SeedSweepResult run_traced(const sim::SeedSweepOptions& sweep) {
  const std::uint64_t seed = sweep.first_seed;
  // If the library crashes, the trace is complete up to there.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const sim::RunResult run = sweep.run(seed, stdout);
  sim::SeedSweepResult result{.runs = 1, .trace_hash = run.trace_hash, .marks = run.marks};
  if (!run.checker.empty()) result.findings.push_back({seed, run.checker, run.violation});
  return result;
}

void print_json(const Arguments& arguments, const sim::SeedSweepResult& result) {
  nlohmann::ordered_json json{{"simulated", true},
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
  fmt::print("{} simulated runs, {} violations, trace hash {:016x}\n", result.runs, result.findings.size(),
             result.trace_hash);
}

void define_sweep(CLI::App& command, const std::shared_ptr<Arguments>& arguments) {
  sim::SeedSweepOptions& sweep = arguments->sweep;
  command.add_option("--seed", sweep.first_seed,
                     "The first run's seed; the others follow it. From 1000000000 on, runs have hubs");
  auto* runs = command.add_option("--runs", sweep.runs, "How many runs");
  command.add_option("--jobs", sweep.jobs, "Worker processes")->check(CLI::Range(1, 256));
  command.add_option("--violations", sweep.most_violations, "Stop after so many")->check(CLI::Range(1, 1000));
  auto* json = command.add_flag("--json", arguments->json, "Print JSON");
  command.add_flag("--trace", arguments->trace, "Tell the story of one run")->excludes(runs, json);
  command.callback([arguments] {
    const sim::SeedSweepResult result =
        arguments->trace ? run_traced(arguments->sweep) : sim::run_seed_sweep(arguments->sweep);
    arguments->json ? print_json(*arguments, result) : print_text(*arguments, result);
    if (!result.findings.empty()) throw CLI::RuntimeError(1);
  });
}

}  // namespace

void define_sim_faults(CLI::App& command) { define_sweep(command, std::make_shared<Arguments>()); }

void define_sim_survival(CLI::App& command) {
  define_sweep(command,
               std::make_shared<Arguments>(Arguments{.sweep = {.run = sim::run_survival}, .name = "survival"}));
}

void define_sim_power_cuts(CLI::App& command) {
  define_sweep(command,
               std::make_shared<Arguments>(Arguments{.sweep = {.run = sim::run_power_cuts}, .name = "power-cuts"}));
}

void define_sim_elastic(CLI::App& command) {
  define_sweep(command, std::make_shared<Arguments>(Arguments{.sweep = {.run = sim::run_elastic}, .name = "elastic"}));
}

void define_sim_notices(CLI::App& command) {
  define_sweep(command, std::make_shared<Arguments>(Arguments{.sweep = {.run = sim::run_notices}, .name = "notices"}));
}

void define_sim_checkpoints(CLI::App& command) {
  define_sweep(command,
               std::make_shared<Arguments>(Arguments{.sweep = {.run = sim::run_checkpoints}, .name = "checkpoints"}));
}

}  // namespace sennit::tool
