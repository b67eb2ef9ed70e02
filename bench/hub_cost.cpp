// What a gather costs its root. Every rank on another machine sends to rank 0, which checks every byte. The first round
// is a first contact. Start it with `sennit run` on several machines.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <sennit/sennit.hpp>
#include <thread>

namespace {

using namespace sennit;

struct Options {
  std::size_t bytes = 488;
  int first_sender = 1, receives = 32, rounds = 5, gap_ms = 100;
};

double seconds_of(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

std::byte content(Tag sender, int round) { return std::byte((sender + round) % 251); }

/// Keeps a few receives posted, from any peer, whose tags name the senders in order.
void collect(Job& job, const Options& options, int round, std::vector<std::vector<std::byte>>& slots) {
  int next = options.first_sender;
  const auto post = [&](std::vector<std::byte>& slot) {
    if (next < job.size()) job.endpoint().receive(kAnyPeer, next++, slot, {.context = &slot}).check();
  };
  std::ranges::for_each(slots, post);
  job.barrier();
  const Statistics before = job.endpoint().statistics();
  const double began = seconds_of(CLOCK_MONOTONIC), cpu_before = seconds_of(CLOCK_PROCESS_CPUTIME_ID);
  const int senders = job.size() - options.first_sender;
  for (int left = senders; left != 0; --left) {
    const Completion done = job.queue().next().value();
    done.status.check();
    auto& slot = *static_cast<std::vector<std::byte>*>(done.context);
    if (slot[0] != content(done.tag, round) || !std::equal(slot.begin() + 1, slot.end(), slot.begin()))
      throw std::runtime_error("a byte is wrong");
    post(slot);
  }
  const double seconds = seconds_of(CLOCK_MONOTONIC) - began, cpu = seconds_of(CLOCK_PROCESS_CPUTIME_ID) - cpu_before;
  const Statistics after = job.endpoint().statistics();
  const auto each = [&](std::uint64_t Statistics::* count) { return 1.0 * (after.*count - before.*count) / senders; };
  fmt::print(
      "round {}: {:.4f} s; for each sender {:.1f} us of CPU, {:.2f} packets in and {:.2f} out; "
      "{:.3f} bytes read for each sent\n",
      round, seconds, 1e6 * cpu / senders, each(&Statistics::packets_received), each(&Statistics::packets_sent),
      each(&Statistics::bytes_received) / static_cast<double>(options.bytes));
}

void contribute(Job& job, const Options& options, int round) {
  const std::vector<std::byte> share(options.bytes, content(job.rank(), round));
  job.barrier();
  std::this_thread::sleep_for(std::chrono::milliseconds(options.gap_ms));  // Until the root has left the barrier.
  if (job.rank() >= options.first_sender) job.endpoint().async_send(Peer(0), job.rank(), share).wait().status.check();
  std::this_thread::sleep_for(std::chrono::milliseconds(options.gap_ms));  // So that the root counts no barrier.
}

}  // namespace

int main(int argc, char** argv) try {
  Options options;
  CLI::App app("What a gather costs its root");
  app.add_option("--bytes", options.bytes, "Of each message")->check(CLI::PositiveNumber);
  app.add_option("--first-sender", options.first_sender, "Lower ranks send nothing")->check(CLI::PositiveNumber);
  app.add_option("--receives", options.receives, "How many the root keeps posted")->check(CLI::PositiveNumber);
  app.add_option("--rounds", options.rounds);
  app.add_option("--gap-ms", options.gap_ms, "How long the senders rest before each round");
  CLI11_PARSE(app, argc, argv);
  Job job = Job::join();
  std::vector slots(job.rank() == 0 ? options.receives : 0, std::vector<std::byte>(options.bytes));
  for (int round = 0; round < options.rounds; ++round) {
    job.rank() == 0 ? collect(job, options, round, slots) : contribute(job, options, round);
  }
  job.barrier();
} catch (const std::exception& error) {
  fmt::print(stderr, "hub-cost: {}\n", error.what());
  return 1;
}
