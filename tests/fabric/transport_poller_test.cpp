// How often a caller that polls in a tight loop reads a socket, on a virtual clock.
#include "fabric/progress/transport_poller.hpp"

#include <gtest/gtest.h>

namespace sennit::fabric {
namespace {

using namespace std::chrono_literals;

class CountingTransport final : public Transport {
 public:
  explicit CountingTransport(int descriptor) : descriptor_(descriptor) {}

  bool receive(Time) override { return ++reads, std::exchange(has_arrival, false); }
  bool transmit(Time, Moment) override { return false; }
  Time next_deadline() const override { return kNever; }
  int wait_descriptor() const override { return descriptor_; }
  bool prepare_to_sleep() override { return true; }
  void request_send(PeerIndex) override {}
  void watch(PeerIndex) override {}
  void abort(PeerIndex, Errc) override {}
  void begin_close() override {}
  std::size_t lingering_peers() const override { return 0; }

  int reads = 0;
  bool has_arrival = false;

 private:
  int descriptor_;
};

class QuietSocket : public testing::Test {
 protected:
  static constexpr Duration kPoll = 100ns;

  /// Returns how often the socket was read.
  int poll_for(Duration length) {
    const int before = socket.reads;
    for (const Time end = now + length; now < end; now += kPoll) {
      const bool traffic = poller.receive(now, false);
      poller.transmit(now, Moment::waiting);
      if (!traffic) poller.rest_quiet_sockets(now);
    }
    return socket.reads - before;
  }

  TransportPoller poller;
  CountingTransport socket{1000}, memory{1001};
  PolledTransport polled_socket{poller, socket, PolledTransport::Cost::system_call, [](Errc) {}};
  PolledTransport polled_memory{poller, memory, PolledTransport::Cost::memory, [](Errc) {}};
  Time now{1s};
};

TEST_F(QuietSocket, IsReadEvery20MicrosecondsWhileMemoryIsReadAlways) {
  EXPECT_EQ(poll_for(1ms), 50);
  EXPECT_EQ(memory.reads, 1ms / kPoll);
}

TEST_F(QuietSocket, IsReadAlwaysAfterAnArrival) {
  poll_for(1us);
  socket.has_arrival = true;
  poll_for(20us);
  EXPECT_FALSE(socket.has_arrival);
  EXPECT_EQ(poll_for(1ms), 1ms / kPoll);
}

TEST_F(QuietSocket, EndsItsRestForAPostOrASleep) {
  EXPECT_EQ(poll_for(1us), 1);
  polled_socket.noted();
  EXPECT_EQ(poll_for(1us), 1);
  PollList watched(-1);
  EXPECT_TRUE(poller.prepare_to_sleep(now, watched));
  EXPECT_EQ(poll_for(kPoll), 1);
}

TEST_F(QuietSocket, IsNotStarvedByTrafficInMemory) {
  for (const Duration gap : {1us, 19us, 45us, 51us, 70us}) {
    int reads = 0;
    for (const Time end = now + 2ms; now < end; reads += poll_for(gap)) memory.has_arrival = true;
    EXPECT_GE(reads, 8) << gap.count();
  }
}

}  // namespace
}  // namespace sennit::fabric
