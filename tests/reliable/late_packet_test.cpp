// Found by `SENNIT_ENCRYPT=1 sennit chaos --seed 4111 --hosts 6 --per-host 3 --faults 250 --rate 15000`: on a path that
// dropped all large packets, one that had left before the trouble arrived 8 s late, and the deadline began again.
#include "reliable/pair.hpp"

namespace sennit::reliable::testing {
namespace {

constexpr std::size_t kLargestOnTime = 300;
constexpr std::uint64_t kMuch = 4 << 20;

struct LatePacket : ::testing::Test {
  void SetUp() override {
    a.send_to(b, 100'000);
    ASSERT_TRUE(wire.run(a, b, 1s, [&] { return b.received == 100'000; }));
    wire.run(a, b, 10ms);
  }

  /// From now on the n-th large packet takes `delay(n)`, or is lost.
  void narrow(std::function<std::optional<Duration>(int)> delay) {
    wire.state = [delay, count = 0](const Side&, Packet& packet) mutable {
      return packet.size() <= kLargestOnTime ? 20us : delay(count++);
    };
  }

  void expect_failure_in_time() {
    a.send_to(b, kMuch);
    EXPECT_TRUE(wire.run(a, b, 10s, [&] { return !a.endings.empty(); }));
  }

  Side a{1, "a"}, b{2, "b"};
  Wire wire;
};

TEST_F(LatePacket, APathThatDropsAllLargePacketsFailsWithinTenSeconds) {
  narrow([](int) { return std::nullopt; });
  expect_failure_in_time();
}

TEST_F(LatePacket, OneDelayedLargePacketDoesNotRestartTheDeadline) {
  narrow([](int n) { return n == 0 ? std::optional(8s) : std::nullopt; });
  expect_failure_in_time();
}

TEST_F(LatePacket, SeveralDelayedLargePacketsDoNotRestartTheDeadline) {
  narrow([](int n) { return n < 3 ? std::optional((n + 1) * 2s) : std::nullopt; });
  expect_failure_in_time();
}

TEST_F(LatePacket, AWholeDelayedWindowDoesNotRestartTheDeadline) {
  narrow([this, until = wire.now + 10ms](int) { return wire.now < until ? std::optional(6s) : std::nullopt; });
  expect_failure_in_time();
}

TEST_F(LatePacket, TheDeadlineRestartsOnceThePathHasHealed) {
  for (std::uint64_t round = 1; round <= 3; ++round) {
    narrow([](int n) { return n == 0 ? std::optional(3s) : std::nullopt; });
    a.send_to(b, kMuch);
    wire.run(a, b, 4900ms);
    wire.state = Wire().state;
    ASSERT_TRUE(wire.run(a, b, 2s, [&] { return b.received == 100'000 + round * kMuch; }));
    wire.run(a, b, 1s);
  }
  EXPECT_TRUE(a.endings.empty() && b.endings.empty());
}

}  // namespace
}  // namespace sennit::reliable::testing
