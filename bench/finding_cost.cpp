// Times how long rank 0 takes to find one small message among the sessions of a whole machine. Start it as
// `sennit run -n 192 finding-cost --cores 2 3`. Rank 0 has the first core, and the others take turns on the second.
#include <fmt/format.h>
#include <sched.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <sennit/sennit.hpp>
#include <thread>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A turn has four messages, each after a silence that ends the polling of its session, but for the last.
constexpr std::array kWays = {"any source, with cold caches", "any source, by its flag", "a named source",
                              "a session that is still polled"};
constexpr std::array<Clock::duration, kWays.size()> kDue = {2ms, 4ms, 6ms, 6020us};
using Times = std::array<std::vector<Clock::duration>, kWays.size()>;
constexpr Clock::duration kTurn = 8ms, kPostedAhead = 5us;
constexpr sennit::Tag kStamp = 1, kToSelf = 2;

void pin_to(int core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  if (sched_setaffinity(0, sizeof cores, &cores) != 0)
    throw std::runtime_error(fmt::format("cannot use core {}", core));
}

void finish(sennit::Job& job, sennit::Status posted) {
  posted.check();
  job.queue().next(sennit::kForever).value().check();
}

// It talks to itself meanwhile, or else an idle endpoint's yields and looks at its socket would be timed.
void poll_until(sennit::Job& job, Clock::time_point time) {
  const auto self = sennit::Peer(job.rank());
  while (Clock::now() < time) {
    job.endpoint().inject(self, kToSelf, {}).check();
    finish(job, job.endpoint().receive(self, kToSelf, {}));
  }
}

void send_in_turn(sennit::Job& job, Clock::time_point start) {
  std::this_thread::sleep_until(start);
  for (const Clock::duration due : kDue) {
    poll_until(job, start + due);
    const Clock::time_point stamp = Clock::now();
    job.endpoint().inject(sennit::Peer(0), kStamp, sennit::bytes_of(stamp)).check();
  }
}

void time_turn(sennit::Job& job, sennit::Peer sender, Clock::time_point start, Times& times) {
  for (std::size_t way = 0; way < kWays.size(); ++way) {
    poll_until(job, start + kDue[way] - kPostedAhead);
    Clock::time_point stamp;
    finish(job, job.endpoint().receive(way < 2 ? sennit::kAnyPeer : sender, kStamp, sennit::bytes_of(stamp)));
    times[way].push_back(Clock::now() - stamp);
  }
}

}  // namespace

int main(int argc, char** argv) try {
  std::array<int, 2> cores{0, 1};
  int rounds = 2;
  CLI::App app("Times how long one rank takes to find a message among the sessions of a whole machine.");
  app.add_option("--cores", cores, "that of rank 0, and that of the senders");
  app.add_option("--rounds", rounds, "how many turns each sender has")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  sennit::Job job = sennit::Job::join();
  if (job.size() < 2) throw std::runtime_error("it needs two ranks or more");
  job.world().barrier();
  Clock::time_point start = Clock::now() + 500ms;
  job.world().broadcast(sennit::bytes_of(start), 0);
  pin_to(cores[job.rank() == 0 ? 0 : 1]);
  if (job.rank() != 0) job.endpoint().watch(sennit::Peer(0)).check();  // As a rank in an exchange would be watching.
  Times times;
  for (int round = 0; round <= rounds; ++round) {
    if (round == 1) times = {};  // The first round has opened the sessions.
    for (int sender = 1; sender < job.size(); ++sender, start += kTurn) {
      if (job.rank() == sender) send_in_turn(job, start);
      if (job.rank() == 0) time_turn(job, sennit::Peer(sender), start, times);
    }
  }
  std::this_thread::sleep_until(start);
  for (std::size_t way = 0; job.rank() == 0 && way < kWays.size(); ++way) {
    std::ranges::sort(times[way]);
    const auto quartile = [&](std::size_t which) { return times[way][times[way].size() * which / 4] / 1ns; };
    fmt::print("{} ranks, {}: {} ns (quartiles {} to {})\n", job.size(), kWays[way], quartile(2), quartile(1),
               quartile(3));
  }
  job.world().barrier();
} catch (const std::exception& error) {
  fmt::print(stderr, "finding-cost: {}\n", error.what());
  return 1;
}
