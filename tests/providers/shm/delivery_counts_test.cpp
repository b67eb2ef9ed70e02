// Pushed messages between two transports, one step at a time.
#include <gmock/gmock.h>

#include <list>

#include "base/clock.hpp"
#include "base/random.hpp"
#include "providers/shm/layout.hpp"
#include "providers/shm/station.hpp"
#include "support/descriptors.hpp"

namespace sennit::shm {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DeliveryCounts : public testing::Test {
 protected:
  void SetUp() override {
    a.await(b->address());
    b->await(a.address());
    ASSERT_TRUE(delivers(a, *b, 1) && delivers(*b, a, 1));
    a.step();
    b->step();
  }
  std::vector<std::uint32_t>& confirmed() { return a.log(address_of_b).confirmed; }

  Station a;
  std::optional<Station> b{std::in_place};
  const Address address_of_b = b->address();
};

TEST_F(DeliveryCounts, OnlyWhatWasPlacedIsConfirmedAndNoRecordAnswers) {
  b->reception = [](std::uint32_t id) { return id == 2 ? Reception::deferred : Reception::placed; };
  for (const std::uint32_t id : {1, 2, 3}) ASSERT_TRUE(a.push(address_of_b, id, 8));
  a.step();
  EXPECT_THAT(confirmed(), IsEmpty());
  const std::uint64_t sent_before = b->statistics().shm_bytes_sent;
  ASSERT_TRUE(run_until({&a, &*b}, [&] { return confirmed().size() == 2; }));
  EXPECT_THAT(confirmed(), ElementsAre(1, 3));
  EXPECT_EQ(b->statistics().shm_bytes_sent, sent_before);
}

TEST_F(DeliveryCounts, AMessageIsNotConfirmedWhileItIsBeingCopied) {
  ASSERT_TRUE(a.push(address_of_b, 1, 8));
  b->before_copy = [&] { a.step(); };
  b->step();
  ASSERT_EQ(b->log(a.address()).received, 9U);
  EXPECT_THAT(confirmed(), IsEmpty());
}

TEST_F(DeliveryCounts, WhatWasPlacedBeforeACrashIsConfirmedAndNothingElse) {
  ASSERT_TRUE(a.push(address_of_b, 1, 8, /*awaited=*/false));
  b->step();
  ASSERT_TRUE(a.push(address_of_b, 2, 8, /*awaited=*/false));
  b->transport().leave_as_if_crashed();
  b.reset();
  ASSERT_TRUE(ends(a, address_of_b));
  EXPECT_THAT(confirmed(), ElementsAre(1));
}

TEST_F(DeliveryCounts, ACountWakesASleepingSender) {
  ASSERT_TRUE(a.push(address_of_b, 1, 8, /*awaited=*/false));
  const auto woken = [&] { return test::is_readable(a.transport().wait_descriptor()); };
  ASSERT_TRUE(run_until({&a}, [&] { return a.transport().prepare_to_sleep() && !woken(); }));
  b->step();
  EXPECT_TRUE(woken());
  a.step();
  EXPECT_THAT(confirmed(), ElementsAre(1));
}

TEST_F(DeliveryCounts, TheReaderStopsAtTheLastMessageThatIsExpected) {
  b->reception = [](std::uint32_t) { return Reception::placed_last; };
  for (const std::uint32_t id : {1, 2}) ASSERT_TRUE(a.push(address_of_b, id, 8));
  b->step();
  EXPECT_EQ(b->log(a.address()).received, 9U);
  b->step();
  EXPECT_EQ(b->log(a.address()).received, 17U);
}

// The clock stands still, so that no probe or proof of life takes the reader off its short path.
TEST_F(DeliveryCounts, TheMessageOfTheNextExchangeWaitsForOnePollAndForbidsSleep) {
  const Time time = now();
  ASSERT_TRUE(a.push(address_of_b, 1, 8) && b->push(a.address(), 1, 8));
  a.transport().receive(time);
  b->transport().receive(time);
  ASSERT_TRUE(b->push(a.address(), 2, 8));
  a.transport().receive(time);
  EXPECT_THAT(confirmed(), ElementsAre(1));
  EXPECT_EQ(a.log(address_of_b).pushes_received, 1U);
  EXPECT_FALSE(a.transport().prepare_to_sleep());
  a.transport().receive(time);
  EXPECT_THAT(confirmed(), ElementsAre(1));
  EXPECT_EQ(a.log(address_of_b).pushes_received, 2U);
}

// The sides run for long stretches alone, so that windows fill and counts in frames grow stale.
TEST_F(DeliveryCounts, ExactlyThePlacedOnesAreConfirmedInAnyInterleavingWithRecords) {
  Random random(5);
  const std::array<Station*, 2> stations{&a, &*b};
  std::array<std::vector<std::uint32_t>, 2> placed;
  double share_deferred = 0;
  for (const std::size_t side : {0, 1}) {
    stations[1 - side]->reception = [&, side](std::uint32_t id) {
      if (random.chance(share_deferred)) return Reception::deferred;
      placed[side].push_back(id);
      return random.chance(0.2) ? Reception::placed_last : Reception::placed;
    };
  }
  const auto log_of = [&](std::size_t side) -> Station::Log& {
    return stations[side]->log(stations[1 - side]->address());
  };
  std::uint32_t id = 0;
  for (int stretch = 0; stretch < 3000; ++stretch) {
    share_deferred = random.chance(0.5) ? 0 : 0.3;
    const std::size_t side = random.below(2);
    const bool only_pushes = random.chance(0.1);
    for (std::size_t count = only_pushes ? 2 * kPushWindow : random.below(4); count != 0; --count) {
      const std::size_t size =
          random.below(only_pushes || random.chance(0.7) ? 33 : std::size_t{1} << random.below(14));
      (void)stations[side]->push(stations[1 - side]->address(), ++id, size, random.chance(0.5));
      if (only_pushes) stations[1 - side]->step();
    }
    if (random.chance(0.05)) stations[side]->send(stations[1 - side]->address(), random.below(2000));
    stations[random.below(2)]->step();
  }
  ASSERT_TRUE(run_until({&a, &*b}, [&] {
    return std::ranges::all_of(std::array{0, 1}, [&](int side) {
      return log_of(side).to_send.empty() && log_of(side).sent == log_of(1 - side).next &&
             log_of(side).pushed == log_of(1 - side).pushes_received &&
             log_of(side).confirmed.size() >= placed[side].size();
    });
  }));
  for (const std::size_t side : {0, 1}) {
    EXPECT_GT(placed[side].size(), kPushWindow);
    EXPECT_EQ(log_of(side).confirmed, placed[side]);
    EXPECT_EQ(log_of(side).wrong, 0U);
    EXPECT_THAT(log_of(side).endings, IsEmpty());
  }
}

TEST(Flags, EachOfManySessionsIsFoundByItsFlagAlsoAfterOthersHaveEnded) {
  Station hub;
  std::list<Station> peers;
  for (int i = 0; i < 24; ++i) {
    ASSERT_TRUE(delivers(peers.emplace_back(), hub, 1));
    if (i % 4 != 3) continue;
    const Address gone = peers.front().address();
    peers.pop_front();
    ASSERT_TRUE(ends(hub, gone));
  }
  for (Station& peer : peers) {
    ASSERT_TRUE(run_until({&hub}, [&] { return hub.transport().prepare_to_sleep(); }));
    peer.send(hub.address(), 1);
    peer.step();
    hub.step();
    EXPECT_EQ(hub.log(peer.address()).received, 2U);
  }
}

}  // namespace
}  // namespace sennit::shm
