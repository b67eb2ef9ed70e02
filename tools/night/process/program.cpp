#include "night/process/program.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/clock.hpp"
#include "night/plan/prng.hpp"
#include "night/process/arguments.hpp"
#include "night/process/progress_bar.hpp"
#include "night/process/step_log.hpp"
#include "night/process/usage.hpp"
#include "night/rank.hpp"
#include "night/timeline/recorder.hpp"

namespace sennit::night {
namespace {

/// Brings the checkpoint up to date however the steps end.
struct CheckpointKeeper {
  ~CheckpointKeeper() {
    rank.update(checkpoint);
    if (cpu_before != kForever) checkpoint.cpu += cpu_time() - cpu_before;
  }

  const Rank& rank;
  Checkpoint& checkpoint;
  Duration cpu_before = kForever;  ///< The timed steps, once they have begun.
};

void run_steps(const Options& options, const Pauses& pauses, Rank& rank, Library& library, Checkpoint& checkpoint,
               std::optional<Recorder>& recorder, bool logs_steps, bool crash_half_way) {
  const std::uint32_t steps = options.warmup_steps + options.steps;
  ProgressBar bar(library.place().rank == 0 && !logs_steps, steps);
  StepLog log(library.place().rank == 0 && logs_steps, rank.steps_done());
  CheckpointKeeper keeper{rank, checkpoint};
  std::vector<Library::Finished> finished;
  std::uint32_t paused_in_step = steps;
  recorder ? recorder->start(rank) : rank.start(now());
  while (!rank.done()) {
    if (keeper.cpu_before == kForever && rank.steps_done() >= options.warmup_steps) keeper.cpu_before = cpu_time();
    if (crash_half_way && rank.steps_done() >= steps / 2) std::raise(SIGKILL);
    if (std::exchange(paused_in_step, rank.steps_done()) != rank.steps_done()) {
      pauses.take(Prng(options.seed)(Draw::pause, paused_in_step, library.place().rank));
    }
    if (recorder) {
      recorder->advance(rank);
    } else {
      library.advance(finished);
      for (const auto [token, size_bytes] : finished) rank.complete(token, size_bytes, now());
    }
    bar.update(rank.steps_done());
    log.update(rank.steps_done());
  }
}

}  // namespace

Program::Program(CLI::App& app) : began_(now()), bytes_before_joining_(peak_resident_bytes()) {
  add_arguments(app, options_);
  const CLI::Range up_to_an_hour(0.0, 3.6e6);
  app.add_option("--compute-ms", pauses_.compute_ms,
                 "In each step, also compute for between a tenth of this and all of it")
      ->check(up_to_an_hour);
  app.add_option("--sleep-ms", pauses_.sleep_ms, "In each step, also sleep for between a tenth of this and all of it")
      ->check(up_to_an_hour);
  app.add_flag("--log-steps", logs_steps_, "Print the time of each step on standard error, as it ends");
  app.add_flag("--json", json_, "Report as one line of JSON");
}

void Program::offer_timeline(CLI::App& app) {
  app.add_flag("--timeline", timeline_, "Also report where the time went, and which machines were last");
}

void Program::offer_survival(CLI::App& app) {
  CLI::Option* survive = app.add_flag("--survive", options_.survive, "Wait for failed ranks to be replaced, and go on");
  app.add_option("--crash", crashing_rank_, "This rank is killed half way, once, to show that")->needs(survive);
}

Report Program::run(std::string library_name, Library& library) const {
  Checkpoint start;
  return run(std::move(library_name), library, start);
}

Report Program::run(std::string library_name, Library& library, Checkpoint& checkpoint) const {
  Report report{.library = std::move(library_name), .options = options_, .place = library.place()};
  Totals& totals = report.totals;
  const bool first_attempt = !checkpoint.began;
  if (first_attempt) checkpoint.joining = now() - began_;
  totals.longest_join = checkpoint.joining;

  std::optional<Recorder> recorder;
  if (timeline_) recorder.emplace(options_, library, first_attempt ? began_ : now());
  Rank rank(options_, report.place, recorder ? static_cast<Backend&>(*recorder) : library, checkpoint);
  library.share_windows();
  run_steps(options_, pauses_, rank, library, checkpoint, recorder, logs_steps_,
            first_attempt && report.place.rank == crashing_rank_);
  totals.cpu = checkpoint.cpu;

  report.steps = StepSummary(rank.step_times());
  report.counters = library.counters();
  totals.tally = rank.tally();
  totals.peak_bytes = peak_resident_bytes();
  totals.library_bytes = totals.library_peak_bytes =
      totals.peak_bytes - std::min(totals.peak_bytes, bytes_before_joining_ + library.allocated_bytes());
  total_over_job(library, totals, report.counters);
  if (recorder) report.record = recorder->finish();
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
