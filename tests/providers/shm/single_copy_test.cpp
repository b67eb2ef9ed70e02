// Payloads that the receiver reads straight from the sender's memory.
#include <gmock/gmock.h>

#include <algorithm>

#include "base/random.hpp"
#include "providers/shm/station.hpp"

namespace sennit::shm {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr std::size_t kLarge = 20 << 20;

TEST(SingleCopy, LargePayloadsArriveAndTheirLoansComeBack) {
  for (const bool scratch : {true, false}) {
    Station a({.attach = true}), b({.attach = true});
    b.scratch = scratch;
    ASSERT_TRUE(delivers(a, b, kLarge));
    EXPECT_GT(b.statistics().shm_single_copy_bytes, 4U << 20);
    EXPECT_TRUE(run_until({&a}, [&] { return a.loans() == 0; }));
  }
}

TEST(SingleCopy, EverySizeArrivesInOrderWhileTheProtocolsTakeTurns) {
  Station a({.attach = true}), b({.attach = true});
  Random random(5);
  ASSERT_NO_FATAL_FAILURE(exchange_both_ways(a, b, [&] { return random.below(std::size_t{4096} << random.below(6)); }));
  EXPECT_GT(b.statistics().shm_single_copy_bytes, 0U);
  EXPECT_TRUE(run_until({&a, &b}, [&] { return a.loans() + b.loans() == 0; }));
}

TEST(SingleCopy, EitherSideCanForbidIt) {
  Station a({.attach = true}), b({.attach = false});
  ASSERT_TRUE(delivers(a, b, kLarge) && delivers(b, a, kLarge));
  EXPECT_EQ(a.statistics().shm_single_copy_bytes + b.statistics().shm_single_copy_bytes, 0U);
}

TEST(SingleCopy, NothingLandsOnceTheSenderHasGivenUpItsBuffer) {
  Station a({.peer_timeout = 600ms, .attach = true}), b({.attach = true});
  ASSERT_TRUE(delivers(a, b, 1));
  b.scratch = false;
  b.before_copy = [&] {
    ASSERT_TRUE(ends(a, b.address()));
    EXPECT_EQ(a.loans(), 0);
  };
  a.send(b.address(), kLarge);
  a.step();
  ASSERT_TRUE(ends(b, a.address()));
  EXPECT_THAT(b.log(a.address()).endings, ElementsAre(Errc::session_reset));
  EXPECT_EQ(b.log(a.address()).received, 1U);
  EXPECT_TRUE(std::ranges::all_of(b.landing_place(), [](std::byte byte) { return byte == std::byte{0}; }));
}

TEST(SingleCopy, ClosingWaitsUntilThePeerHasReadEverything) {
  Station a({.attach = true}), b({.attach = true});
  a.send(b.address(), kLarge);
  a.transport().begin_close();
  ASSERT_TRUE(run_until({&a, &b}, [&] { return a.transport().lingering_peers() == 0; }));
  EXPECT_EQ(b.log(a.address()).received, kLarge);
}

}  // namespace
}  // namespace sennit::shm
