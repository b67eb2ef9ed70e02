// No pause is too long for the timestamps on the wire.
#include "reliable/pair.hpp"
#include "wire/packet.hpp"

namespace sennit::reliable::testing {
namespace {

TEST(LongPause, AnEncryptedPacketReplayedAtAnyAgeIsDroppedUnread) {
  for (const Duration age : {0h, 1h, 40h, 78h, 120h}) {
    Side a{1, "a", "key", true}, b{2, "b", "key", true};
    Wire wire;
    std::deque<Packet> recorded;
    wire.state = [&](const Side& from, Packet& packet) {
      if (&from == &a && wire::kind_of(packet) == wire::Kind::session) recorded.push_back(packet);
      return 20us;
    };
    a.send_to(b, 10'000);
    wire.run(a, b, 3s);
    wire.state = Wire().state;
    wire.now += age;
    b.incoming = recorded;
    a.send_to(b, 10'000);
    EXPECT_TRUE(wire.run(a, b, 10ms, [&] { return b.received == 20'000; }));
    EXPECT_EQ(b.statistics.dropped_replayed, recorded.size());
  }
}

TEST(LongPause, AJobSuspendedInMidTransferForDaysCarriesOn) {
  for (const Duration pause : {30h, 40h, 70h, 120h}) {
    Side a{1, "a"}, b{2, "b"};
    Wire wire;
    a.send_to(b, 8 << 20);
    ASSERT_TRUE(wire.run(a, b, 1s, [&] { return b.received > 100'000; }));
    wire.now += pause;
    EXPECT_TRUE(wire.run(a, b, 1s, [&] { return b.received == 8 << 20; }));
    EXPECT_TRUE(a.endings.empty() && b.endings.empty());
  }
}

}  // namespace
}  // namespace sennit::reliable::testing
