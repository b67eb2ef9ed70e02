#include "chaos/worker/idle_worker.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <random>
#include <sennit/sennit.hpp>
#include <thread>

namespace sennit::chaos {
namespace {

using namespace std::chrono_literals;

constexpr Tag kTag = 1, kNeverSent = 2;
constexpr Duration kPoll = 10ms;

class IdleWorker {
 public:
  IdleWorker(std::uint64_t seed, int restarts) : seed_(seed), restarts_(restarts) {}

  void run() {
    // A restarted rank learns from the others which round killed it.
    const int first_round = std::ranges::max(job_.all_gather(-1));
    if (first_round >= 0) speak_as_new_incarnation(first_round);
    for (int round = first_round + 1; round < restarts_; ++round) restart_one(round);
    outlast_partition();
    job_.barrier();
    say("finished");
  }

 private:
  void say(const std::string& text) const {
    fmt::print("{} (rank {})\n", text, job_.rank());
    std::fflush(stdout);
  }

  Completion outcome(Status posted) { return posted.ok() ? *job_.queue().next() : Completion{.status = posted}; }

  void expect_success(Status posted, std::string_view when) {
    const Completion done = outcome(posted);
    if (!done.status.ok()) say(fmt::format("VIOLATION of no-needless-failure {}: {}", when, done.describe()));
  }

  static void await_file(const char* name) {
    while (!std::filesystem::exists(name)) std::this_thread::sleep_for(kPoll);
  }

  /// The victim leaves a message with the odd ranks, and only an idle session with the even ones.
  void restart_one(int round) {
    std::mt19937_64 random(seed_ + round);
    const int victim = static_cast<int>(random() % job_.size());
    const int old_mark = -1 - round;
    int mark = 0;
    if (job_.rank() == victim) {
      for (int rank = 0; rank < job_.size(); ++rank) {
        if (rank != victim) expect_success(job_.endpoint().send(Peer(rank), kTag, bytes_of(round)), "before a restart");
        if (rank != victim && rank % 2 == 1) job_.endpoint().inject(Peer(rank), kTag, bytes_of(old_mark)).check();
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(random() % 300));
      std::raise(SIGKILL);
    }
    expect_success(job_.endpoint().receive(Peer(victim), kTag, bytes_of(mark)), "before a restart");
    while (job_.refresh().empty()) std::this_thread::sleep_for(kPoll);
    job_.all_gather(round);

    constexpr std::string_view kWhen = "after refresh() had named the rank";
    if (job_.rank() % 2 == 0) expect_success(job_.endpoint().send(Peer(victim), kTag, {}), kWhen);
    expect_success(job_.endpoint().receive(Peer(victim), kTag, bytes_of(mark)), kWhen);
    if (mark == old_mark)
      say(fmt::format("VIOLATION of P5-fresh: a message of the old rank {} came {}", victim, kWhen));
    job_.barrier();
  }

  /// It lets the others act first, since its own packets would tell their libraries of the restart.
  void speak_as_new_incarnation(int round) {
    std::this_thread::sleep_for(100ms);
    for (int rank = 0; rank < job_.size(); ++rank) {
      if (rank == job_.rank()) continue;
      if (rank % 2 == 0) expect_success(job_.endpoint().receive(Peer(rank), kTag, {}), "after a restart");
      expect_success(job_.endpoint().send(Peer(rank), kTag, bytes_of(round)), "after a restart");
    }
    job_.barrier();
  }

  /// The second half of the job waits for the first during the cut, and gives it up. The first half notices nothing.
  void outlast_partition() {
    const int half = job_.size() / 2;
    const bool waits = job_.rank() >= half;
    const auto other = Peer((job_.rank() + half) % job_.size());
    const auto exchange = [&](std::string_view when) {
      expect_success(waits ? job_.endpoint().receive(kAnyPeer, kTag, {}) : job_.endpoint().send(other, kTag, {}), when);
    };
    exchange("before a partition");
    job_.barrier();
    if (job_.rank() == 0) std::ofstream(kReadyForCutFile).close();
    await_file(kCutFile);
    if (waits) outcome(job_.endpoint().receive(other, kNeverSent, {}));
    await_file(kLongHealedFile);
    exchange("long after a partition had healed");
  }

  const std::uint64_t seed_;
  const int restarts_;
  Job job_ = Job::join();
};

}  // namespace

void run_idle_worker(std::uint64_t seed, int restarts) { IdleWorker(seed, restarts).run(); }

}  // namespace sennit::chaos
