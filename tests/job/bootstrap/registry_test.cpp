#include "job/bootstrap/registry.hpp"

#include <gmock/gmock.h>

#include "job/bootstrap/rank_addresses.hpp"

namespace sennit::bootstrap {
namespace {

using enum Request::Kind;
using testing::HasSubstr;
using testing::IsEmpty;

class RegistryTest : public testing::Test {
 protected:
  static constexpr Rank kSize = 8;

  std::vector<Registry::Reply> ask(Request::Kind kind, Rank rank, std::uint32_t epoch = 0) {
    return registry.handle({kind, epoch, {{rank, kSize, rank_addresses[rank]}}});
  }
  void start() {
    for (Rank rank = 0; rank < kSize; ++rank) ask(arrive, rank);
  }

  std::vector<RankAddress> rank_addresses = test::rank_addresses(kSize, 4);
  Registry registry{kSize};
};

TEST_F(RegistryTest, SendsOneAddressTableWhenTheLastRankArrives) {
  for (const Rank rank : {7, 6, 6, 5, 4, 3, 2, 0}) EXPECT_THAT(ask(arrive, rank), IsEmpty());
  const auto replies = ask(arrive, 1);
  ASSERT_EQ(replies.size(), 1U);
  EXPECT_EQ(replies[0].to, rank_addresses[0].control());
  EXPECT_EQ(replies[0].answer, Answer(AddressTable{0, true, rank_addresses}));
  EXPECT_THAT(ask(arrive, 1), IsEmpty());
  EXPECT_THAT(registry.abandon(), IsEmpty());
}

TEST_F(RegistryTest, SendsNoTableToTheReplacementsOfASurvivingJob) {
  start();
  ask(announce, 0);
  EXPECT_THAT(ask(arrive, 1), IsEmpty());
  ++rank_addresses[1].control_port;
  const auto replies = ask(arrive, 1);
  ASSERT_EQ(replies.size(), 1U);
  EXPECT_EQ(std::get<Refusal>(replies[0].answer).code, Refusal::kAlreadyRunning);
}

TEST_F(RegistryTest, TellsEveryWaitingRankWhichRanksAreMissing) {
  for (const Rank rank : {0, 2, 6}) ask(arrive, rank);
  const auto replies = ask(give_up, 2);
  ASSERT_EQ(replies.size(), 3U);
  for (const auto& reply : replies) {
    EXPECT_THAT(std::get<Refusal>(reply.answer).text, HasSubstr("ranks 1, 3-5, 7 never arrived (3 of 8 did)"));
  }
}

TEST_F(RegistryTest, RefusesARankOfAnotherSizeOfJob) {
  const auto replies = registry.handle({arrive, 0, {{9, 10, rank_addresses[1]}}});
  EXPECT_THAT(std::get<Refusal>(replies.at(0).answer).text, HasSubstr("job of 8 ranks"));
}

TEST_F(RegistryTest, ARankThatTheTreeMissedGetsTheAddressTableOnAsking) {
  start();
  EXPECT_EQ(ask(give_up, 5).at(0).answer, Answer(AddressTable{0, false, rank_addresses}));
}

TEST_F(RegistryTest, ARestartedRankIsShownItsOldAddressAndItsNewOneCountsOnceItRejoins) {
  start();
  const auto before = rank_addresses;
  rank_addresses[3].control_port = 99;
  EXPECT_EQ(ask(arrive, 3).at(0).answer, Answer(AddressTable{0, false, before}));
  EXPECT_EQ(ask(refresh, 0).at(0).answer, Answer(Rejoined{}));
  EXPECT_EQ(ask(rejoin, 3).at(0).answer, Answer(AddressTable{1, false, rank_addresses}));
  EXPECT_THAT(ask(rejoin, 3), IsEmpty());
  EXPECT_EQ(ask(refresh, 0).at(0).answer, Answer(Rejoined{1, {{3, kSize, rank_addresses[3]}}}));
  EXPECT_EQ(ask(refresh, 0, 1).at(0).answer, Answer(Rejoined{1, {}}));
}

}  // namespace
}  // namespace sennit::bootstrap
