// Runs seeds over a library with a bug in it, and succeeds once the checker named on the command line has fired.
#include <fmt/core.h>

#include "sim/faults/seed_sweep.hpp"
#include "sim/survival/survival_run.hpp"

int main(int argc, char** argv) {
  constexpr unsigned kBatch = 20, kMostSeeds = 4000;
  if (argc != 2) return 2;
  const bool of_survival = std::string_view(argv[1]).starts_with("survival-");
  for (std::uint64_t seed = 1; seed <= kMostSeeds; seed += kBatch) {
    const auto result =
        sennit::sim::run_seed_sweep({.first_seed = seed,
                                     .runs = kBatch,
                                     .most_violations = kBatch,
                                     .run = of_survival ? sennit::sim::run_survival : sennit::sim::run_faults});
    for (const sennit::sim::Finding& finding : result.findings) {
      fmt::print("seed {}: {} {}\n", finding.seed, finding.checker, finding.violation);
      if (finding.checker == argv[1]) return 0;
    }
  }
  fmt::print("{} did not find the mutation in {} seeds\n", argv[1], kMostSeeds);
  return 1;
}
