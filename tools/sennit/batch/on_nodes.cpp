#include "batch/on_nodes.hpp"

#include <fmt/core.h>
#include <poll.h>

#include "base/clock.hpp"
#include "base/mpirun_stream.hpp"
#include "batch/slurm_job.hpp"
#include "batch/tasks.hpp"
#include "run/run.hpp"

namespace sennit::tool {

using bootstrap::process_environment;

int run_task(std::vector<std::string> command, int restarts) {
  const bootstrap::Launch step = bootstrap::read_slurm_step(process_environment);
  const auto announce = [&](const char* event, const std::string& facts) {
    write_announcement(STDERR_FILENO, kTaskAnnouncement, fmt::format("{} {} {}", event, step.rank, facts));
  };
  announce("started", fmt::format("{} {}", step.size, process_environment("SLURMD_NODENAME")));
  const FileDescriptor records = bootstrap::RankRecord::make_file();
  const bootstrap::RankRecord record(bootstrap::RankRecord::location(records, 0));
  std::uint32_t needs = 0;
  const auto announce_needs = [&] {
    std::uint32_t count = record.needed_ranks();
    if (record.has_ended()) count = 0;  // The rank waits for nobody, and may be writing the result.
    if (std::exchange(needs, count) != count) announce("needs", std::to_string(count));
  };
  const auto size = static_cast<int>(step.size);
  int status = 1;
  try {
    status = run_ranks({.ranks = size,
                        .nodes = size,
                        .node_rank = static_cast<int>(step.rank),
                        .begins = step.rank == 0,
                        .notice = "TERM",
                        .root = step.root,
                        .policy = {.restarts = restarts, .keep_going = true, .each_second = announce_needs},
                        .command = std::move(command),
                        .name = step.name},
                       records);
  } catch (const std::exception& error) {
    fmt::print(stderr, "sennit batch: {}\n", error.what());
  }
  announce("ended", fmt::format("{} {:d} {}", status, record.has_finished(), record.needed_ranks()));
  return status;
}

void guard_batch_host(const std::string& batch_host, Duration between_looks, int most_requeues) {
  std::signal(SIGTERM, [](int) {});  // Notice goes to all steps. It only ends the wait.
  const SlurmJob job;
  std::puts("guarding");
  std::fflush(stdout);
  // The later nodes ask ever more rarely, so that a job of any size costs Slurm about the same.
  const long place = std::strtol(process_environment("SLURM_NODEID").c_str(), nullptr, 10);
  const timespec pause = to_timespec(between_looks * (place != 0 ? place : static_cast<long>(job.first_nodes())));
  pollfd input{STDIN_FILENO, POLLIN, 0};
  while (true) {
    if (ppoll(&input, 1, &pause, nullptr) > 0) {
      if (char word = 0; read(input.fd, &word, 1) == 1) return;
      input.fd = -1;
    }
    const std::optional<SlurmJob::State> state = job.state();
    if (state && !state->is_running) return;
    if (!state || state->nodes.contains(batch_host)) continue;
    if (job.requeue(most_requeues)) return;
    // Another guard may have been quicker.
    if (const auto since = job.state(); since && since->is_running) job.cancel();
  }
}

}  // namespace sennit::tool
