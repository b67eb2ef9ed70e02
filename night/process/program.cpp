#include "night/process/program.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "base/clock.hpp"
#include "night/process/arguments.hpp"
#include "night/process/progress_bar.hpp"
#include "night/process/usage.hpp"
#include "night/rank.hpp"

namespace sennit::night {
namespace {

/// Returns the CPU time of the timed steps.
Duration run_steps(const Options& options, Rank& rank, Library& library) {
  ProgressBar bar(library.place().rank == 0, options.warmup_steps + options.steps);
  std::optional<Duration> cpu_before;
  std::vector<Library::Finished> finished;
  for (rank.start(now()); !rank.done();) {
    if (!cpu_before && rank.steps_done() >= options.warmup_steps) cpu_before = cpu_time();
    library.advance(finished);
    for (const auto [token, size_bytes] : finished) rank.complete(token, size_bytes, now());
    bar.update(rank.steps_done());
  }
  return cpu_time() - *cpu_before;
}

}  // namespace

Program::Program(CLI::App& app) : began_(now()), bytes_before_joining_(peak_resident_bytes()) {
  add_arguments(app, options_);
  app.add_flag("--json", json_, "Report as one line of JSON");
}

Report Program::run(std::string library_name, Library& library) const {
  Report report{.library = std::move(library_name), .options = options_, .place = library.place()};
  Totals& totals = report.totals;
  totals.longest_join = now() - began_;

  Rank rank(options_, report.place, library);
  library.share_windows();
  totals.cpu = run_steps(options_, rank, library);

  report.steps = StepSummary(rank.step_times());
  report.counters = library.counters();
  totals.tally = rank.tally();
  totals.peak_bytes = peak_resident_bytes();
  totals.library_bytes = totals.library_peak_bytes =
      totals.peak_bytes - std::min(totals.peak_bytes, bytes_before_joining_ + library.allocated_bytes());
  total_over_job(library, totals, report.counters);
  return report;
}

int Program::print(const Report& report) const {
  // Only rank 0 fails, lest a launcher end it before it has said why.
  if (report.place.rank != 0) return 0;
  fmt::print("{}\n", json_ ? report.json() : report.text());
  std::fflush(stdout);
  return report.totals.tally.wrong == 0 ? 0 : 1;
}

}  // namespace sennit::night
