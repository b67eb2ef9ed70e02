// The order in which lanes send the turns that they are handed. The test takes the workers' steps.
#include <gtest/gtest.h>

#include "reliable/send/lane_output.hpp"

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;

/// It notes the first byte of each burst. Lane 1 has no room while `refuses` is set.
struct Recorder final : DatagramProvider {
  struct Lane final : DatagramLane {
    Lane(Recorder& recorder, std::size_t number) : recorder(recorder), number(number) {}
    bool send(const Burst& burst) override {
      return !(number == 1 && recorder.refuses) && recorder.send({&burst, 1}) == 1;
    }
    bool receive(Bytes, Arrival&) override { return false; }
    Recorder& recorder;
    std::size_t number;
  };

  Address address() const override { return {}; }
  ProviderLimits limits() const override { return {}; }
  std::size_t send(std::span<const Burst> bursts) override {
    for (const Burst& burst : bursts) sent += static_cast<char>(burst.pieces.front().bytes.front());
    return bursts.size();
  }
  std::size_t receive(std::span<Arrival>) override { return 0; }
  int wait_descriptor() const override { return -1; }
  std::unique_ptr<DatagramLane> open_lane(std::size_t number) override { return std::make_unique<Lane>(*this, number); }

  std::string sent;
  bool refuses = false;
};

LaneOutput::AreWaiting waiting(std::uint64_t bytes) {
  return [bytes](std::uint64_t least) { return bytes >= least; };
}

struct SleepingCrew final : lanes::Crew {
  std::size_t size() override { return 3; }
  bool has_idle_cores(Time) override { return true; }
  void call(lanes::Work&, std::size_t, Time) override { is_called = true; }
  bool is_called = false;
};

struct AwakeCrew final : lanes::Crew {
  std::size_t size() override { return 3; }
  bool has_idle_cores(Time) override { return true; }
  std::size_t working() const override { return 2; }
};

class Turns : public testing::Test {
 protected:
  /// Hands over `a` and `b` for port 1, and `x` for port 2. Lane 1 then has `a`, and cannot send it.
  Turns() {
    output_.note_turn(64 << 10, 2, waiting(0), start_);
    output_.begin_slice(start_);
    send('a', 1), send('b', 1), send('x', 2);
    output_.end_slice();
    provider_.refuses = true;
    output_.step(1, start_);
  }
  void send(char name, std::uint16_t port, std::size_t packet_bytes = 512) {
    const BurstPiece piece{std::as_bytes(std::span(&name, 1)), {}};
    const Burst burst{.to = {.port = port}, .pieces = {&piece, 1}, .packet_bytes = packet_bytes};
    EXPECT_EQ(output_.send({&burst, 1}), 1U);
  }
  void drain(std::size_t lane) {
    while (output_.step(lane, start_)) continue;
  }

  const Time start_{1s};
  Recorder provider_;
  AwakeCrew crew_;
  Statistics statistics_;
  LaneOutput output_{provider_, crew_, lanes::kLeastBytes, lanes::kLeastPeers, statistics_};
};

TEST_F(Turns, NothingOvertakesOneForTheSameAddressAndOthersDoNotWait) {
  send('c', 1), send('y', 3);
  drain(2);
  EXPECT_EQ(provider_.sent, "yx");
  provider_.refuses = false;
  drain(1);
  EXPECT_EQ(provider_.sent, "yxabc");
  send('d', 1);
  EXPECT_EQ(provider_.sent, "yxabcd");
}

// A carrier passes on packets of whatever size its peer has put in a bundle.
TEST_F(Turns, FinishedPacketsMayBeNoLargerThanAHeader) {
  send('y', 2, wire::Header::kBytes);
  drain(2);
  EXPECT_EQ(provider_.sent, "xy");
}

TEST_F(Turns, OneThatIsLateIsNotWaitedForAndTheCallerGoesOnAlone) {
  const Time later = start_ + 3ms;
  while (!output_.idle()) output_.help(later);
  EXPECT_EQ(provider_.sent, "bx");
  output_.note_turn(64 << 10, 2, waiting(0), later);
  output_.begin_slice(later);
  send('c', 1);
  EXPECT_EQ(provider_.sent, "bxc");
}

TEST_F(Turns, ABacklogMustBeLargerToBeSpreadWhileTheyAreHandedOver) {
  EXPECT_FALSE(output_.suits(lanes::kLeastBytes, start_));
  EXPECT_TRUE(output_.suits(2 * lanes::kLeastBytes, start_));
  EXPECT_TRUE(output_.suits(lanes::kLeastBytes, start_ + 10ms));
}

TEST(Waking, NoWorkerIsWokenForBulkThatWouldBeGoneWhenItCame) {
  Recorder provider;
  SleepingCrew crew;
  Statistics statistics;
  LaneOutput output(provider, crew, lanes::kLeastBytes, lanes::kLeastPeers, statistics);
  output.note_turn(64 << 10, 3, waiting(100 << 10), Time{1s});
  EXPECT_FALSE(crew.is_called);
  output.note_turn(64 << 10, 3, waiting(400 << 10), Time{1s});
  EXPECT_TRUE(crew.is_called);
}

}  // namespace
}  // namespace sennit::reliable
