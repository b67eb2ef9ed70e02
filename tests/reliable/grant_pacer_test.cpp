#include "reliable/congestion/grant_pacer.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <thread>
#include <vector>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kPacedPacket = 1000;

class MachinePacer : public ::testing::Test {
 protected:
  /// Lets `pacer` grant all that it may now, and returns the bytes.
  static std::uint64_t grant(GrantPacer& pacer, Time now, Distance distance = Distance::site) {
    std::uint64_t total = 0;
    while (const std::uint64_t bytes = pacer.draw(distance, 1 << 20, false, now)) {
      pacer.spend(bytes);
      total += bytes;
    }
    return total;
  }
  /// The bytes that each of so many new processes grants in `time`.
  std::vector<double> compete(std::size_t processes, Duration time) {
    std::vector<GrantPacer> pacers(processes, GrantPacer(clocks_, kPacedPacket));
    std::vector<double> bytes(processes);
    for (const Time end = now_ + time; now_ < end; now_ += 2us) {
      for (std::size_t i = 0; i < processes; ++i) bytes[i] += static_cast<double>(grant(pacers[i], now_));
    }
    return bytes;
  }
  double total_of(std::size_t processes, Duration time) {
    const std::vector<double> bytes = compete(processes, time);
    return std::accumulate(bytes.begin(), bytes.end(), 0.0);
  }
  void arrive(Duration delay, bool congested) {
    const CongestionSample sample{.packets = 1, .new_bytes = 1, .queueing_delay = delay, .path_rtt = 50us};
    observer_.on_delay(sample, delay, now_);
    observer_.on_arrival(sample, congested, 0, now_, now_);
  }

  std::array<link::GrantClock, 4> clocks_{};
  GrantPacer observer_{clocks_, kPacedPacket};
  Time now_{100s};
};

TEST_F(MachinePacer, ManyProcessesShareEquallyWhatOneWouldGet) {
  const double alone = total_of(1, 20ms);
  for (const double bytes : compete(50, 20ms)) EXPECT_NEAR(bytes, alone / 50, alone / 500);
}

TEST_F(MachinePacer, ProcessesThatStopWithATicketHoldNobodyUp) {
  const double undisturbed = total_of(1, 20ms);
  compete(100, 1ms);
  EXPECT_GT(total_of(1, 20ms), 0.95 * undisturbed);
}

TEST_F(MachinePacer, TheLossesOfAnOutageStopNobodyForLong) {
  const double before = total_of(8, 20ms);
  observer_.on_arrival({.packets = 1, .missing = 100'000, .path_rtt = 50us}, false, 0, now_, now_);
  EXPECT_GT(total_of(8, 20ms), 0.95 * before);
}

TEST_F(MachinePacer, NoGapThatAPeerClaimsOverflowsTheDebt) {
  for (const std::size_t missing :
       {SIZE_MAX / kPacedPacket, SIZE_MAX / kPacedPacket / 3, SIZE_MAX / kPacedPacket / 3}) {
    observer_.on_arrival({.packets = 1, .missing = missing, .path_rtt = 50us}, false, 0, now_, now_);
    EXPECT_GT(clocks_[0].debt.get(), 0);
  }
  EXPECT_GT(total_of(8, 20ms), 0);
}

TEST_F(MachinePacer, OneProcessThatSeesAnOverflowSlowsAll) {
  arrive(100us, false);
  const double before = total_of(8, 20ms);
  arrive(100us, true);
  EXPECT_NEAR(total_of(8, 20ms) / before, 0.7, 0.03);
}

TEST_F(MachinePacer, AnOverflowInOneSendersOwnQueueSlowsNobody) {
  const double before = total_of(8, 20ms);
  arrive(0us, false);
  arrive(5ms, true);
  EXPECT_GT(total_of(8, 20ms), 0.98 * before);
}

TEST_F(MachinePacer, PacketsThatAreSecondsLateDoNotStopTheGrants) {
  for (int i = 0; i < 50; ++i) {
    now_ += 20s;
    arrive(5s, true);
  }
  EXPECT_GT(total_of(1, 100ms), 0.09 * GrantPacer::kLeastRate);
}

TEST_F(MachinePacer, TicketsForDistantSendersDoNotDelayNearOnes) {
  GrantPacer far(clocks_, kPacedPacket), near(clocks_, kPacedPacket);
  EXPECT_NE(grant(far, now_, Distance::world), 0U);
  EXPECT_NE(grant(near, now_), 0U);
}

TEST_F(MachinePacer, ThreadsThatRaceGrantNoMoreThanTheRate) {
  const double alone = total_of(1, 100ms);
  std::atomic<int> microseconds = 0;
  std::atomic<std::uint64_t> total = 0;
  std::vector<std::thread> threads(4);
  for (std::thread& thread : threads) {
    thread = std::thread([&] {
      GrantPacer pacer(clocks_, kPacedPacket);
      for (int at = 0; at < 100'000; at = ++microseconds) total += grant(pacer, now_ + at * 1us);
    });
  }
  for (std::thread& thread : threads) thread.join();
  EXPECT_LT(total, 1.02 * alone);
  EXPECT_GT(total, 0.5 * alone);
}

}  // namespace
}  // namespace sennit::reliable
