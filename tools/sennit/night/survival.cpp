#include "survival.hpp"

#include <fmt/core.h>

#include "base/clock.hpp"
#include "timed_run.hpp"

namespace sennit::tool {
namespace {

/// All that a replacement needs besides the step times. Clocks differ between machines, so it carries no `Time`.
struct Progress {
  std::uint64_t step = 0, times = 0;
  Duration step_age{};
  Duration took{};    ///< This recovery, from when the night last moved.
  Duration undone{};  ///< The part of that before the failure was noticed.
  night::Recoveries recoveries;
};

class Survival {
 public:
  Survival(const night::Program& program, SennitLibrary& library) : program_(program), library_(library) {}

  night::Report run() {
    while (true) {
      try {
        if (job_.epoch() > 0) adopt_latest_checkpoint();
        night::Report report = run_timed(program_, library_, checkpoint_);
        report.recoveries = recoveries_;
        job_.finish();
        return report;
      } catch (const PeerFailed&) {
        noticed_ = now();
        library_.recover();
      }
    }
  }

 private:
  void adopt_latest_checkpoint() {
    Group& world = job_.world();
    const std::uint64_t claim = checkpoint_.began ? (checkpoint_.step + 1ULL) << 32 | job_.rank() : 0;
    const auto keeper = static_cast<int>(world.all_reduce(claim, ReduceOp::max) & UINT32_MAX);

    const Time asked = now(), began = checkpoint_.began.value_or(asked);
    const Time moved = std::max(resumed_, began);
    Progress progress{checkpoint_.step, checkpoint_.times.size(),          asked - began,
                      asked - moved,    std::max(noticed_, moved) - moved, recoveries_};
    progress.recoveries.count = job_.epoch();
    progress.recoveries.total += progress.took;
    progress.recoveries.longest = std::max(progress.recoveries.longest, progress.took);
    world.broadcast(bytes_of(progress), keeper);
    std::vector<Duration> times = checkpoint_.times;
    times.resize(progress.times);
    world.broadcast(std::as_writable_bytes(std::span(times)), keeper);

    if (job_.rank() == 0) {
      fmt::print(stderr,
                 "night: recovery {} took {:.2f} s; going on from step {}, which began {:.2f} s before the failure was "
                 "noticed\n",
                 job_.epoch(), to_seconds(progress.took), progress.step, to_seconds(progress.undone));
    }
    checkpoint_.step = static_cast<std::uint32_t>(progress.step);
    checkpoint_.times = std::move(times);
    checkpoint_.began = asked - progress.step_age;
    recoveries_ = progress.recoveries;
    resumed_ = asked;
  }

  const night::Program& program_;
  SennitLibrary& library_;
  Job& job_ = library_.job();
  night::Checkpoint checkpoint_;
  night::Recoveries recoveries_;
  Time resumed_{}, noticed_{};
};

}  // namespace

night::Report run_surviving(const night::Program& program, SennitLibrary& library) {
  return Survival(program, library).run();
}

}  // namespace sennit::tool
