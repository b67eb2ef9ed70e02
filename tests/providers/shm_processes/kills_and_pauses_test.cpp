// Workers under full load are killed and paused at random, with and without cross-memory attach.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <thread>

#include "base/clock.hpp"
#include "providers/shm_processes/crew.hpp"

namespace sennit::shm {
namespace {

using namespace std::chrono_literals;

constexpr int kWorkers = 6, kMostPaused = 3;
constexpr Duration kPeerTimeout = 400ms;

class RandomFaults {
 public:
  explicit RandomFaults(Crew& crew) : crew_(crew) {}

  void strike() {
    int victim = 0;
    do {
      std::this_thread::sleep_for(random_.between(0ms, 40ms));
      resume_due(now());
      victim = static_cast<int>(random_.below(kWorkers));
    } while (resume_at_[victim] != kNever || kWorkers - std::ranges::count(resume_at_, kNever) == kMostPaused);

    if (random_.chance(0.35)) {
      EXPECT_TRUE(crew_.kill(victim)) << "worker " << victim << " had crashed";
      crew_.start(victim);
      ++kills_;
      return;
    }
    const bool is_long = random_.chance(0.3);
    kill(crew_.process(victim), SIGSTOP);
    resume_at_[victim] = now() + (is_long ? random_.between(kPeerTimeout * 3 / 4, kPeerTimeout * 2)
                                          : random_.between(0ms, kPeerTimeout / 2));
    ++(is_long ? long_pauses_ : short_pauses_);
  }

  void resume_due(Time time) {
    for (int rank = 0; rank < kWorkers; ++rank) {
      if (resume_at_[rank] == kNever || resume_at_[rank] > time) continue;
      kill(crew_.process(rank), SIGCONT);
      resume_at_[rank] = kNever;
    }
  }

  std::string summary() const {
    return fmt::format("{} kills, {} short and {} long pauses", kills_, short_pauses_, long_pauses_);
  }

 private:
  Crew& crew_;
  Random random_{4};
  std::vector<Time> resume_at_ = std::vector<Time>(kWorkers, kNever);
  int kills_ = 0, short_pauses_ = 0, long_pauses_ = 0;
};

void run_faults(int faults) {
  const bool own_dev_shm = test::use_tiny_dev_shm();
  {
    Crew crew({.workers = kWorkers, .peer_timeout = kPeerTimeout, .prepare = [](int rank) {
                 if (rank % 2 == 1) forbid_cross_memory_attach();
               }});
    ASSERT_TRUE(crew.all_advance(kWorkers, 1));
    RandomFaults injector(crew);
    for (int fault = 0; fault < faults; ++fault) injector.strike();
    injector.resume_due(kNever);

    EXPECT_TRUE(crew.all_advance(kWorkers, 10)) << "a survivor is wedged";
    EXPECT_EQ(crew.total(kWorkers, &Ledger::Pair::wrong_bytes), 0U);
    EXPECT_EQ(crew.total(kWorkers, &Ledger::Row::late_writes), 0U);
    EXPECT_EQ(crew.total(kWorkers, &Ledger::Row::overdue), 0U);
    EXPECT_EQ(crew.ledger().of[1].fetched_bytes, 0U);
    fmt::print("{}: {} messages and {} writes checked, {} MB; {} operations failed\n", injector.summary(),
               crew.total(kWorkers, &Ledger::Pair::received), crew.total(kWorkers, &Ledger::Pair::read_back),
               crew.total(kWorkers, &Ledger::Row::bytes) / 1'000'000, crew.total(kWorkers, &Ledger::Pair::failed));
  }
  for (const auto& entry : std::filesystem::directory_iterator("/dev/shm")) {
    EXPECT_FALSE(own_dev_shm || entry.path().string().find("sennit") != std::string::npos) << entry.path();
  }
}

TEST(RandomFaults, SharedMemorySurvivesAHundredKillsAndPauses) { run_faults(100); }

// With so many peers, streams keep moving between their small and large rings. The first few workers are the victims.
TEST(RandomFaults, SharedMemorySurvivesKillsAndPausesAtAHighFanIn) {
  constexpr int kMany = 40;
  Crew crew({.workers = kMany, .largest = 16 << 10, .peer_timeout = kPeerTimeout});
  ASSERT_TRUE(crew.all_advance(kMany, 1));
  RandomFaults injector(crew);
  for (int fault = 0; fault < 100; ++fault) injector.strike();
  injector.resume_due(kNever);
  EXPECT_TRUE(crew.all_advance(kMany, 10)) << "a survivor is wedged";
  EXPECT_EQ(crew.total(kMany, &Ledger::Pair::wrong_bytes), 0U);
  EXPECT_EQ(crew.total(kMany, &Ledger::Row::late_writes), 0U);
  EXPECT_EQ(crew.total(kMany, &Ledger::Row::overdue), 0U);
}

// About a minute:
// build/tests/test_providers_shm_processes --gtest_also_run_disabled_tests --gtest_filter='*Thousand*'
TEST(RandomFaults, DISABLED_AThousandKillsAndPauses) { run_faults(1000); }

}  // namespace
}  // namespace sennit::shm
