// Times an exchange among the ranks of one machine, and weighs the shared memory that it leaves. Every byte of the last
// round is checked. Start it as `sennit run -n 192 dense-machine --bytes 8192`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <fstream>
#include <sennit/sennit.hpp>
#include <thread>

namespace {

struct Options {
  std::size_t bytes = 64;
  int active = 0, neighbours = 0, rounds = 20;
  double gap_seconds = 0;
};

void rest(double seconds) { std::this_thread::sleep_for(std::chrono::duration<double>(seconds)); }

/// This process's share of the shared memory that has pages.
double shared_megabytes() {
  std::ifstream file("/proc/self/smaps_rollup");
  for (std::string word; file >> word;) {
    if (double kibibytes = 0; word == "Pss_Shmem:" && file >> kibibytes) return kibibytes * 1024 / 1e6;
  }
  throw std::runtime_error("/proc/self/smaps_rollup has no Pss_Shmem, which takes Linux 5.3");
}

/// Returns the seconds that a round takes.
double time_exchange(sennit::Group& group, const Options& options) {
  const int rank = group.rank(), size = group.size();
  const int count = options.neighbours == 0 ? size - 1 : std::min(options.neighbours, size - 1);
  std::vector<std::byte> out(count * options.bytes), in(out.size());
  std::vector<sennit::Outgoing> sends;
  std::vector<sennit::Incoming> receives;
  const auto distance = [](int block) { return block % 2 == 0 ? block / 2 + 1 : -(block / 2 + 1); };
  const auto source = [&](int block) { return (rank + size - distance(block)) % size; };
  const auto content = [](int from, std::size_t at) { return std::byte((from + at) % 251); };
  for (int block = 0; block < count; ++block) {
    const std::size_t at = block * options.bytes;
    sends.push_back({(rank + size + distance(block)) % size, std::span(out).subspan(at, options.bytes)});
    receives.push_back({source(block), std::span(in).subspan(at, options.bytes)});
  }
  group.exchange(sends, receives);
  for (std::size_t at = 0; at < out.size(); ++at) out[at] = content(rank, at);
  group.barrier();

  double seconds = 0;
  for (int round = 0; round < options.rounds; ++round) {
    if (options.gap_seconds != 0) {
      rest(options.gap_seconds);
      group.barrier();
    }
    const auto began = std::chrono::steady_clock::now();
    group.exchange(sends, receives);
    seconds += sennit::to_seconds(std::chrono::steady_clock::now() - began);
  }
  for (std::size_t at = 0; at < in.size(); ++at) {
    if (in[at] != content(source(static_cast<int>(at / options.bytes)), at)) throw std::runtime_error("wrong bytes");
  }
  return seconds / options.rounds;
}

void run(const Options& options) {
  sennit::Job job = sennit::Job::join();
  sennit::Group& world = job.world();
  const int size = job.size(), active = options.active == 0 ? size : std::min(options.active, size);
  time_exchange(world, {.rounds = 1});  // So that every pair has a session.
  sennit::Group part = world.split(job.rank() < active ? 0 : 1);
  const double seconds = job.rank() < active ? time_exchange(part, options) : 0;
  const double at_once = shared_megabytes();
  world.barrier();
  rest(1);
  const double at_rest = shared_megabytes();

  std::array sums{seconds * 1e6, at_once, at_rest};
  for (double& sum : sums) sum = world.all_reduce(sum, sennit::ReduceOp::sum);
  if (job.rank() != 0) return;
  fmt::print("{:.1f} µs a round; shared memory for each rank: {:.2f} MB at once, {:.2f} MB a second later\n",
             sums[0] / active, sums[1] / size, sums[2] / size);
}

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app("Times an exchange within a machine, and weighs its shared memory");
  Options options;
  app.add_option("--bytes", options.bytes, "For each neighbour")->check(CLI::Range(1, 1 << 30));
  app.add_option("--neighbours", options.neighbours, "By default, all other ranks")->check(CLI::NonNegativeNumber);
  app.add_option("--active", options.active, "How many ranks take part; by default all")->check(CLI::NonNegativeNumber);
  app.add_option("--rounds", options.rounds)->check(CLI::PositiveNumber);
  app.add_option("--gap", options.gap_seconds, "Seconds of rest before each round")->check(CLI::NonNegativeNumber);
  CLI11_PARSE(app, argc, argv);
  run(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 1;
}
