#include <gtest/gtest.h>

#include "base/clock.hpp"
#include "idle_cores.hpp"
#include "lanes/cores.hpp"
#include "lanes/shared_copies.hpp"
#include "lanes/thread_crew.hpp"
#include "support/memory.hpp"
#include "support/node.hpp"

namespace sennit::lanes {
namespace {

using namespace std::chrono_literals;

int own_cores() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  return CPU_COUNT(&cores);
}

struct Steps final : Work {
  explicit Steps(std::function<bool()> body) : body(std::move(body)) {}
  bool step(std::size_t /*lane*/, Time /*now*/) override { return body(); }
  std::function<bool()> body;
};

void call_until(ThreadCrew& crew, Work& work, const std::function<bool()>& done) {
  for (const Time end = now() + test::kPatience; !done() && now() < end; std::this_thread::sleep_for(1ms))
    crew.call(work, 1, now());
  ASSERT_TRUE(done());
}

TEST(Cores, AQuotaCountsWholeCores) {
  EXPECT_EQ(cores_in_quota("250000 100000"), 2U);
  EXPECT_EQ(cores_in_quota("20000 100000"), 1U);
  for (const char* none : {"max 100000", "-1 100000", "", " ", "5 0"}) EXPECT_EQ(cores_in_quota(none), SIZE_MAX);
}

TEST(Cores, LanesGrowWithThemUnlessTheSettingSaysHowMany) {
  for (const auto& [cores, lanes] : {std::pair{1U, 1U}, {3U, 3U}, {8U, 4U}, {12U, 6U}, {128U, 8U}})
    EXPECT_EQ(lanes_for(cores, 0), lanes) << cores;
  EXPECT_EQ(lanes_for(8, 8), 8U);
  EXPECT_EQ(lanes_for(128, 2), 2U);
}

TEST(Crew, APinnedProcessHasNoWorkers) {
  std::jthread([] {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    ThreadCrew crew(4);
    EXPECT_EQ(crew.size(), 1U);
    EXPECT_FALSE(crew.has_idle_cores(now()));
  }).join();
}

class Workers : public testing::Test {
 protected:
  void SetUp() override {
    if (crew_.size() == 1) GTEST_SKIP() << "it takes two cores";
  }
  ThreadCrew crew_{2};
};

TEST_F(Workers, OneThatStallsInAJobGetsTheCallersCoreAndThenItsOwnAgain) {
  const test::CoresSeemIdle idle;
  const int all = own_cores();
  std::atomic<bool> began = false, finished = false, is_home = false;
  Steps work([&] {
    if (began.exchange(true)) return is_home = own_cores() == all, false;
    while (own_cores() != 1) std::this_thread::sleep_for(1ms);
    return finished = true;
  });
  call_until(crew_, work, [&] { return began.load(); });
  crew_.await([&] { return finished.load(); });
  call_until(crew_, work, [&] { return is_home.load(); });
  crew_.dismiss(work);
}

TEST_F(Workers, TheyRestWhileEveryCoreComputes) {
  std::vector<std::jthread> ranks;
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  // The worker inherits the two cores of the thread that starts it.
  std::jthread([&] {
    cpu_set_t two{};
    for (int core = 0; CPU_COUNT(&two) < 2; ++core) {
      if (!CPU_ISSET(core, &cores)) continue;
      CPU_SET(core, &two);
      ranks.emplace_back([core](const std::stop_token& stop) {
        cpu_set_t one{};
        CPU_SET(core, &one);
        sched_setaffinity(0, sizeof one, &one);
        while (!stop.stop_requested()) continue;
      });
    }
    sched_setaffinity(0, sizeof two, &two);
    Steps endless([] { return true; });
    bool rested = false;
    call_until(crew_, endless, [&] { return rested = rested || !crew_.has_idle_cores(now()); });
    crew_.dismiss(endless);
  }).join();
}

TEST_F(Workers, EveryCopyIsMadeByTheJoin) {
  const test::CoresSeemIdle idle;
  SharedCopies copies(crew_);
  for (std::size_t round = 0; round < 20; ++round) {
    const test::Buffer from = test::pattern(150'001 * round + 1, round);
    test::Buffer to(from.size());
    crew_.call(copies, 1, now());
    for (std::size_t at = 0, part = 0; at < to.size(); at += 30'000, ++part)
      copies.start({&to[at], &from[at], std::min<std::size_t>(30'000, to.size() - at)}, part % 2);
    copies.join();
    ASSERT_TRUE(to == from);
  }
}

}  // namespace
}  // namespace sennit::lanes
