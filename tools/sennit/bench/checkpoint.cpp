// `sennit bench checkpoint`: what a save costs beside merely sending the same bytes. Every rank sends its array to the
// rank half the job away, which in a job of equal machines is where a checkpoint puts its copy. Sends and saves
// alternate, and each is timed from a barrier until the slowest rank is done. What was sent or saved is checked.
#include "sennit/checkpoint.hpp"

#include <algorithm>
#include <numeric>

#include "base/clock.hpp"
#include "base/huge_page_allocator.hpp"
#include "bench/benchmark.hpp"
#include "bench/pair.hpp"

namespace sennit::tool::bench {
namespace {

// A checkpoint's first two saves touch new memory.
constexpr std::size_t kFirstSaves = 2;

struct Options {
  std::vector<std::size_t> sizes{4 << 10, 1 << 20, 100'000'000};
  std::size_t rounds = 9;
  bool json = false;
};

template <class Work>
double milliseconds_for(Job& job, Work work) {
  job.world().barrier();
  const Time start = now();
  work();
  return job.world().all_reduce(to_seconds(now() - start) * 1e3, ReduceOp::max);
}

double median(std::vector<double> times) {
  std::ranges::sort(times);
  return times[times.size() / 2];
}

Row measure(Job& job, std::size_t size, std::size_t rounds) {
  const int distance = job.size() / 2, from = (job.rank() + job.size() - distance) % job.size();
  HugeVector<std::uint64_t> state(size / sizeof(std::uint64_t)), received(state.size()), expected(state.size());
  const NamedBuffers buffers{{"state", state}};
  const auto send = [&] {
    std::array requests{job.endpoint().async_receive(Peer(from), 0, received),
                        job.endpoint().async_send(Peer((job.rank() + distance) % job.size()), 0, state)};
    wait_all(requests).check();
  };
  Checkpoint checkpoint(job);
  std::vector<double> sends, saves, beginnings;
  double first_save = 0;
  for (std::size_t round = 0; round < kFirstSaves + rounds; ++round) {
    std::iota(state.begin(), state.end(), round << 48 | std::uint64_t(job.rank()) << 32);
    std::iota(expected.begin(), expected.end(), round << 48 | std::uint64_t(from) << 32);
    const double sending = milliseconds_for(job, send);
    expect_data(received == expected, "a send");
    const double saving = milliseconds_for(job, [&] { checkpoint.save(buffers); });
    if (round == 0) first_save = saving;
    if (round < kFirstSaves) continue;
    sends.push_back(sending);
    saves.push_back(saving);
    beginnings.push_back(milliseconds_for(job, [&] { checkpoint.begin_save(buffers); }));
    checkpoint.end_save();
  }
  received.clear();
  const double restoring = milliseconds_for(job, [&] { (void)checkpoint.restore({{"state", received}}); });
  expect_data(received == state, "a restore");
  return {{"bytes", size},
          {"send_ms", median(sends)},
          {"save_ms", median(saves)},
          {"ratio", median(saves) / median(sends)},
          {"first_save_ms", first_save},
          {"begin_save_ms", median(beginnings)},
          {"restore_ms", restoring}};
}

const Benchmark kCheckpoint("checkpoint", "Saving a checkpoint, beside sending its bytes", [](CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_sizes(app, options->sizes);
  app.add_option("--rounds", options->rounds, "Timed sends and saves for each size")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("--json", options->json, "Print one line of JSON");
  app.callback([options] {
    Job job = Job::join();
    if (job.size() < 2) throw Error(Errc::invalid_argument, "this needs two ranks or more: start it with `sennit run`");
    std::optional<Table> table;
    if (job.rank() == 0) table.emplace(Row{{"test", "checkpoint"}, {"ranks", job.size()}}, options->json);
    for (const std::size_t size : options->sizes) {
      const Row row = measure(job, size, options->rounds);
      if (table) table->add(row);
    }
    if (table) table->finish();
  });
});

}  // namespace
}  // namespace sennit::tool::bench
