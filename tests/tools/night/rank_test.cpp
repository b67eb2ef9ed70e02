#include <gtest/gtest.h>

#include <map>
#include <numeric>

#include "night/busiest_port.hpp"
#include "night/traffic/rank_context.hpp"
#include "tools/night/model_job.hpp"

namespace sennit::night {
namespace {

using enum Request::Kind;

TEST(Rank, EveryPatternFinishesAtAnySizeUnderSynchronousSends) {
  for (const PatternKind pattern :
       {PatternKind::night, PatternKind::all_to_all, PatternKind::chain, PatternKind::phases}) {
    for (const int ranks : {1, 2, 3, 7, 8, 24, 65, 130}) {
      ModelJob job({.pattern = pattern, .steps = 21, .seed = 7u + ranks, .step_bytes = 250'000}, ranks);
      EXPECT_TRUE(job.run()) << ranks;
      EXPECT_EQ(job.tally().wrong, 0) << ranks;
    }
  }
}

TEST(Rank, EightThousandRanksFinish) {
  ModelJob job({.steps = 10, .step_bytes = 20'000}, 8000);
  EXPECT_TRUE(job.run());
  EXPECT_EQ(job.tally().wrong, 0);
}

TEST(Rank, OnePercentOfTheNightHasTheSpecifiedTrafficMix) {
  constexpr int kRanks = 64;
  Options options;
  options.steps = options.steps_in(0.01);
  ASSERT_EQ(options.steps, 50);

  ModelJob job(options, kRanks);
  std::map<std::pair<Channel, Request::Kind>, double> share;
  std::size_t notes = 0;
  job.on_transfer = [&](int, const Request& request, Bytes landed) {
    share[{RankContext::channel_of(request.token), request.kind}] += landed.size() / (0.01 * kNightBytes * kRanks);
    notes += RankContext::channel_of(request.token) == Channel::notes;
  };
  ASSERT_TRUE(job.run());

  EXPECT_NEAR((share[{Channel::halos, send}]), 0.60, 0.005);
  EXPECT_NEAR((share[{Channel::tasks, read}]), 0.20, 0.005);
  EXPECT_NEAR((share[{Channel::tasks, write}]), 0.15, 0.005);
  EXPECT_NEAR((share[{Channel::gather, send}]), 0.05, 0.005);
  EXPECT_EQ(notes, kNightNotes / 100 * kRanks);
  EXPECT_GT(job.unexpected_messages(), notes / 2);
  EXPECT_LT(job.memory_bytes(1), 3 << 20);
}

TEST(Rank, WarmUpStepsAreNotCounted) {
  ModelJob job({.steps = 4, .warmup_steps = 3}, 2);
  ASSERT_TRUE(job.run());
  EXPECT_EQ(job.tally().atomics, 4 * 2 * 2);
}

TEST(Rank, OneFlippedBitInAnyTransferIsNoticed) {
  for (const PatternKind pattern :
       {PatternKind::night, PatternKind::all_to_all, PatternKind::chain, PatternKind::phases}) {
    const Options options{.pattern = pattern, .steps = 10, .step_bytes = 40'000};
    Random random(1);
    for (std::size_t victim = 0, transfers = 1; victim < transfers; ++victim) {
      ModelJob job(options, 2);
      transfers = 0;
      job.on_transfer = [&](int, const Request&, Bytes landed) {
        if (transfers++ == victim) landed[random.below(landed.size())] ^= std::byte{1} << random.below(8);
      };
      ASSERT_TRUE(job.run());
      ASSERT_GT(job.tally().wrong, 0) << "transfer " << victim;
    }
  }
}

TEST(Rank, ADuplicateFetchAddResultIsNoticed) {
  ModelJob job({.pattern = PatternKind::chain, .steps = 1}, 1);  // Here nothing but the balance could tell.
  job.on_transfer = [](int, const Request& request, Bytes landed) {
    if (request.kind == fetch_add && landed[0] == std::byte{5}) landed[0] = std::byte{4};
  };
  ASSERT_TRUE(job.run());
  EXPECT_EQ(job.tally().wrong, 1);
}

TEST(BusiestPort, AgreesWithTheTrafficOfARun) {
  const Options options{.steps = 100};
  const std::vector<int> hosts = {0, 0, 1, 1, 2, 2, 3, 3};
  ModelJob job(options, 8);
  std::vector<std::array<std::uint64_t, 4>> arriving(options.steps + 1);
  std::size_t sums = 0;
  job.on_transfer = [&](int initiator, const Request& request, Bytes landed) {
    sums += RankContext::channel_of(request.token) == Channel::sum && request.peer == 0;
    if (hosts[initiator] == hosts[request.peer]) return;
    arriving[sums / 4][hosts[request.kind == read ? initiator : request.peer]] +=
        landed.size();  // Rank 0 has 4 children.
  };
  ASSERT_TRUE(job.run());

  double seen = 0;
  for (const auto& step : arriving) seen += std::ranges::max(step);
  EXPECT_NEAR(busiest_port_bytes(options, hosts) / seen, 1, 0.02);
}

TEST(BusiestPort, TheRanksSharesGiveTheSameSum) {
  const Options options{.steps = 53, .warmup_steps = 2};
  const std::vector<int> hosts = {0, 1, 0, 2, 1, 0, 0, 3, 3};
  std::vector<std::uint64_t> busiest(options.steps);
  for (int rank = 0; rank < std::ssize(hosts); ++rank)
    std::ranges::transform(busiest, share_of_port_bytes(options, hosts, rank), busiest.begin(), std::ranges::max);
  EXPECT_EQ(std::reduce(busiest.begin(), busiest.end()), busiest_port_bytes(options, hosts));
}

}  // namespace
}  // namespace sennit::night
