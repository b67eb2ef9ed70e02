// Remote reads of a rank that polls and computes in turn: `sennit run -n 2 computing-target`. It prints one line of
// JSON, with the mean time of a read and, over the rounds, the median and the worst of each round's longest.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <sennit/sennit.hpp>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

template <class Step>
void repeat_for(double milliseconds, Step step) {
  for (const auto end = Clock::now() + Milliseconds(milliseconds); Clock::now() < end;) step();
}

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app("Remote reads of a rank that polls and computes in turn");
  double polling = 200, computing = 20;
  int rounds = 15;
  app.add_option("--poll-ms", polling)->check(CLI::NonNegativeNumber)->capture_default_str();
  app.add_option("--compute-ms", computing)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--rounds", rounds)->check(CLI::PositiveNumber)->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  sennit::Job job = sennit::Job::join();
  constexpr std::uint64_t kWord = 0x0123456789abcdef;
  std::uint64_t word = kWord;
  const sennit::MemoryRegion region(job.domain(), sennit::Bytes(std::as_writable_bytes(std::span(&word, 1))));
  const sennit::RemoteAddress remote = job.all_gather(region.remote()).front();
  std::vector<double> longest(rounds);
  std::uint64_t reads = 0;
  for (double& of_round : longest) {
    if (job.rank() == 0) {
      repeat_for(polling, [&] { job.domain().progress(); });
      repeat_for(computing, [] {});
      continue;
    }
    repeat_for(polling + computing, [&] {
      std::uint64_t fetched = 0;
      const auto began = Clock::now();
      job.endpoint().read(sennit::Peer(0), remote, std::as_writable_bytes(std::span(&fetched, 1))).check();
      job.queue().next()->status.check();
      if (fetched != kWord) throw std::runtime_error("a read gave a wrong word");
      of_round = std::max(of_round, Milliseconds(Clock::now() - began).count());
      ++reads;
    });
  }
  job.barrier();
  std::ranges::sort(longest);
  if (job.rank() == 1) {
    fmt::print("{{\"mean, us\": {:.1f}, \"typical longest, ms\": {:.2f}, \"worst, ms\": {:.2f}}}\n",
               1000 * rounds * (polling + computing) / static_cast<double>(reads), longest[rounds / 2], longest.back());
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "computing-target: {}\n", error.what());
  return 1;
}
