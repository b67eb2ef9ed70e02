// Runs seeds over a library with a bug in it, and succeeds once the checker named on the command line has fired.
#include <fmt/core.h>

#include "sim/faults/lane_plan.hpp"
#include "sim/faults/seed_sweep.hpp"
#include "sim/storage/power_cuts.hpp"
#include "sim/survival/survival_run.hpp"

int main(int argc, char** argv) {
  constexpr unsigned kBatch = 20, kMostSeeds = 4000;
  if (argc < 2) return 2;
  const std::string_view checker = argv[1];
  const std::string_view where = argc > 2 ? argv[2] : "";
  const bool suspends = where == "suspensions";
  const auto mode = where.starts_with("encrypted") ? sennit::sim::Mode::encrypted : sennit::sim::Mode::drawn;
  const std::uint64_t first = where.ends_with("lanes") ? sennit::sim::kFirstLaneSeed : 1;
  const auto run = suspends                             ? sennit::sim::run_suspension
                   : checker.starts_with("survival-")   ? sennit::sim::run_survival
                   : checker.starts_with("disk-")       ? sennit::sim::run_power_cuts
                   : checker.starts_with("checkpoint-") ? sennit::sim::run_checkpoints
                                                        : sennit::sim::run_faults;
  for (std::uint64_t seed = first; seed < first + kMostSeeds; seed += kBatch) {
    const auto result = sennit::sim::run_seed_sweep(
        {.first_seed = seed, .runs = kBatch, .most_violations = kBatch, .run = run, .mode = mode});
    for (const sennit::sim::Finding& finding : result.findings) {
      fmt::print("seed {}: {} {}\n", finding.seed, finding.checker, finding.violation);
      if (finding.checker == checker) return 0;
    }
  }
  fmt::print("{} did not find the mutation in {} seeds\n", argv[1], kMostSeeds);
  return 1;
}
