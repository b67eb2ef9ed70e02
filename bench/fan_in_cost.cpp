// What a hub spends on each of many ranks that all want something small of it at once. In each round every rank of the
// other machines sends to one root, or adds to its counter, and the root's processor time is taken. Each rank of the
// first machine is the root for two rounds: a first contact, and a second. `bench/run fan-in-cost` runs it on netlab.
#include <fmt/core.h>
#include <poll.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <sennit/sennit.hpp>
#include <thread>

namespace {

using sennit::Peer;
using Clock = std::chrono::steady_clock;

constexpr sennit::Tag kStart = 0, kShare = 1;

struct Options {
  int per_host = 64, roots = 7;
  std::size_t bytes = 488;
  bool atomics = false;
};

/// For each sender.
struct Cost {
  double cpu_us = 0, wall_us = 0, packets_in = 0, packets_out = 0;
};

double cpu_microseconds() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

/// Long enough for acknowledgements to arrive, and for the others to fall asleep.
void rest() { std::this_thread::sleep_for(std::chrono::milliseconds(100)); }

class Hub {
 public:
  explicit Hub(const Options& options) : options_(options) {}

  void run() {
    std::array<std::vector<Cost>, 2> costs;
    for (int round = 0; round < 2 * options_.roots; ++round) {
      const int root = options_.per_host - 1 - round / 2;
      Cost cost;
      job_.barrier();
      if (job_.rank() == root) cost = collect();
      if (is_sender()) contribute(root);
      rest();
      costs[round % 2].push_back(job_.all_gather(cost)[root]);
    }
    if (job_.rank() != 0) return;
    for (int contact = 0; contact < 2; ++contact) {
      const auto median = [&](double Cost::* figure) {
        std::ranges::sort(costs[contact], {}, figure);
        return costs[contact][costs[contact].size() / 2].*figure;
      };
      fmt::print(
          R"({{"contact": {}, "cpu_us": {:.1f}, "wall_us": {:.1f}, "packets_in": {:.2f}, "packets_out": {:.2f}}})"
          "\n",
          contact + 1, median(&Cost::cpu_us), median(&Cost::wall_us), median(&Cost::packets_in),
          median(&Cost::packets_out));
    }
  }

 private:
  bool is_sender() const { return job_.rank() >= options_.per_host; }
  void await_one() { job_.queue().next()->status.check(); }

  /// A wait in the library would spin, and that time says nothing about the senders.
  void sleep_until_done(std::size_t operations) {
    sennit::CompletionQueue& queue = job_.queue();
    std::array<sennit::Completion, 64> done;
    while (operations != 0) {
      const std::size_t count = queue.poll(done);
      for (const sennit::Completion& each : std::span(done).first(count)) each.status.check();
      operations -= count;
      pollfd readable{queue.descriptor(), POLLIN, 0};
      if (count == 0 && queue.prepare_to_sleep()) poll(&readable, 1, -1);
    }
  }

  Cost collect() {
    const int senders = job_.size() - options_.per_host;
    std::vector<std::byte> shares(senders * options_.bytes);
    const auto share = [&](int sender) { return std::span(shares).subspan(sender * options_.bytes, options_.bytes); };
    const std::uint64_t expected = counter_ + senders;
    rest();
    const sennit::Statistics before = job_.endpoint().statistics();
    const double cpu = cpu_microseconds();
    const auto began = Clock::now();
    const int receives = options_.atomics ? 1 : senders;
    for (int sender = 0; sender < receives; ++sender)
      job_.endpoint().receive(Peer(options_.per_host + sender), kShare, share(sender)).check();
    job_.endpoint().send(Peer(options_.per_host), kStart, sennit::ConstBytes{}).check();
    sleep_until_done(receives + 1);
    const double wall = 1e6 * sennit::to_seconds(Clock::now() - began);
    rest();
    const double used = cpu_microseconds() - cpu;
    const sennit::Statistics after = job_.endpoint().statistics();
    for (int sender = 0; sender < receives; ++sender) {
      if (std::ranges::count(share(sender), std::byte(options_.per_host + sender)) != std::ssize(share(sender)))
        throw std::runtime_error("wrong bytes");
    }
    if (options_.atomics && counter_ != expected) throw std::runtime_error("a wrong count");
    return {used / senders, wall / senders, 1.0 * (after.packets_received - before.packets_received) / senders,
            1.0 * (after.packets_sent - before.packets_sent) / senders};
  }

  void contribute(int root) {
    const std::vector<std::byte> share(options_.bytes, std::byte(job_.rank()));
    if (senders_.rank() == 0) {
      job_.endpoint().receive(Peer(root), kStart, sennit::Bytes{}).check();
      await_one();
    }
    senders_.barrier();
    if (options_.atomics) {
      std::uint64_t ticket = 0;
      job_.endpoint().fetch_add(Peer(root), counters_[root], 1, ticket).check();
      await_one();
      senders_.barrier();
      if (senders_.rank() != 0) return;
    }
    job_.endpoint().send(Peer(root), kShare, share).check();
    await_one();
  }

  const Options options_;
  sennit::Job job_ = sennit::Job::join();
  sennit::Group senders_ = job_.world().split(is_sender() ? 1 : 0);
  std::uint64_t counter_ = 0;
  sennit::MemoryRegion region_{job_.domain(), sennit::Bytes(std::as_writable_bytes(std::span(&counter_, 1)))};
  std::vector<sennit::RemoteAddress> counters_ = job_.all_gather(region_.remote());
};

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app("What a hub spends on each of many ranks that want something small of it");
  Options options;
  app.add_option("--per-host", options.per_host, "The ranks of the first machine")->check(CLI::PositiveNumber);
  app.add_option("--roots", options.roots, "How many of them are roots in turn")->check(CLI::PositiveNumber);
  app.add_option("--bytes", options.bytes)->check(CLI::Range(1, 1 << 20));
  app.add_flag("--atomics", options.atomics, "Add to the root's counter instead of sending");
  CLI11_PARSE(app, argc, argv);
  options.roots = std::min(options.roots, options.per_host);
  Hub(options).run();
} catch (const std::exception& error) {
  fmt::print(stderr, "fan-in-cost: {}\n", error.what());
  return 1;
}
