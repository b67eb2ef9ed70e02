#include "sim/faults/seed_sweep.hpp"

#include <malloc.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <map>
#include <span>

#include "base/file_descriptor.hpp"
#include "sim/world/shared_with_children.hpp"

namespace sennit::sim {
namespace {

constexpr unsigned kMostJobs = 256;
constexpr unsigned kMostFindings = 1024;
// A run takes milliseconds. The clock that counts here is the processor's, which a loaded machine does not hurry.
#ifdef SENNIT_SANITIZED
constexpr itimerval kHang{.it_value = {.tv_sec = 300}};  // Sanitizers make the same run several times as long.
#else
constexpr itimerval kHang{.it_value = {.tv_sec = 60}};
#endif

struct Board {
  struct Worker {
    std::uint64_t seed = 0;
    std::uint64_t runs = 0, trace_hash = 0;
    Marks marks;
  };
  struct Entry {
    std::uint64_t seed = 0;
    std::array<char, 32> checker{};
    std::array<char, 400> violation{};
  };

  void report(std::uint64_t seed, std::string_view checker, std::string_view violation) {
    const unsigned index = found++;
    if (index >= kMostFindings) return;
    entries[index].seed = seed;
    checker.copy(entries[index].checker.data(), entries[index].checker.size() - 1);
    violation.copy(entries[index].violation.data(), entries[index].violation.size() - 1);
  }

  std::atomic<std::uint64_t> started = 0;
  std::atomic<unsigned> found = 0;
  std::array<Worker, kMostJobs> workers;
  std::array<Entry, kMostFindings> entries;
};

[[noreturn]] void work(const SeedSweepOptions& options, Board& board, Board::Worker& worker) noexcept {
  // Handing memory back to the kernel after every run would take longer than the runs.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  while (board.found < options.most_violations) {
    const std::uint64_t index = board.started++;
    if (index >= options.runs) break;
    worker.seed = options.first_seed + index;
    ++worker.runs;
    setitimer(ITIMER_PROF, &kHang, nullptr);
    const RunResult result = options.run(worker.seed, {.mode = options.mode});
    worker.trace_hash += result.trace_hash;
    worker.marks.add(result.marks);
    if (!result.checker.empty()) board.report(worker.seed, result.checker, result.violation);
  }
  _exit(0);
}

SeedSweepResult sum_up(const Board& board) {
  SeedSweepResult result;
  for (const Board::Worker& worker : board.workers) {
    result.runs += worker.runs;
    result.trace_hash += worker.trace_hash;
    result.marks.add(worker.marks);
  }
  for (const Board::Entry& entry : std::span(board.entries).first(std::min(board.found.load(), kMostFindings))) {
    result.findings.push_back({entry.seed, entry.checker.data(), entry.violation.data()});
  }
  std::ranges::sort(result.findings, {}, &Finding::seed);
  return result;
}

}  // namespace

SeedSweepResult run_seed_sweep(const SeedSweepOptions& options) {
  const SharedWithChildren<Board> board;
  std::map<pid_t, Board::Worker*> running;
  const auto hire = [&](Board::Worker& worker) {
    const pid_t pid = fork();
    if (pid < 0) throw_system_error("start a worker");
    if (pid == 0) work(options, *board, worker);
    running[pid] = &worker;
  };
  for (Board::Worker& worker : std::span(board->workers).first(std::min(options.jobs, kMostJobs))) hire(worker);
  while (!running.empty()) {
    int status = 0;
    const auto ended = running.extract(wait(&status));
    if (ended.empty() || status == 0) continue;
    const bool hung = WIFSIGNALED(status) && WTERMSIG(status) == SIGPROF;
    board->report(ended.mapped()->seed, hung ? "no-hang" : "no-crash",
                  WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "the worker exited with an error");
    hire(*ended.mapped());
  }
  return sum_up(*board);
}

}  // namespace sennit::sim
