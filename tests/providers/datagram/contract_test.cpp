// What datagram_provider.hpp asks of every provider.
#include <gmock/gmock.h>

#include <set>

#include "providers/burst_cutter.hpp"
#include "providers/datagram/packets.hpp"
#include "providers/direct/direct_provider.hpp"
#include "providers/tcp/tcp_provider.hpp"
#include "providers/udp/udp_provider.hpp"
#include "sennit/status.hpp"
#include "unix_provider.hpp"

namespace sennit::test {
namespace {

struct Pairing {
  const char* name;
  ProviderFactory sender, receiver;
  void (*adjust)(Settings&) = [](Settings&) {};

  friend std::ostream& operator<<(std::ostream& out, const Pairing& pairing) { return out << pairing.name; }
};

const Pairing kPairings[] = {
    {"udp", udp::make_provider, udp::make_provider},
    {"udp_jumbo", udp::make_provider, udp::make_provider, [](Settings& s) { s.mtu = 0; }},
    {"udp_no_offload", udp::make_provider, udp::make_provider, [](Settings& s) { s.offload = false; }},
    {"udp_stock_buffers", udp::make_provider, udp::make_provider, [](Settings& s) { s.socket_bytes = 208 << 10; }},
    {"udp_ipv6", udp::make_provider, udp::make_provider, [](Settings& s) { s.interface = "::1"; }},
    {"direct", direct::make_provider, direct::make_provider},
    {"direct_ring_of_8", direct::make_provider, direct::make_provider, [](Settings& s) { s.direct_ring = 8; }},
    {"direct_to_udp", direct::make_provider, udp::make_provider},
    {"udp_to_direct", udp::make_provider, direct::make_provider},
    {"tcp", tcp::make_provider, tcp::make_provider, [](Settings& s) { s.key = "a key"; }},
    {"example", example::make_unix_provider, example::make_unix_provider},
};

class Contract : public testing::TestWithParam<Pairing> {
 protected:
  void SetUp() override {
    GetParam().adjust(settings);
    try {
      sender = GetParam().sender(settings);
    } catch (const Error& error) {
      if (settings.interface == "::1") GTEST_SKIP() << "needs IPv6: " << error.what();
      throw;
    }
    receiver = GetParam().receiver(settings);
    limits = sender->limits();
  }

  Settings settings = on_loopback();
  std::unique_ptr<DatagramProvider> sender, receiver;
  ProviderLimits limits;
};

TEST_P(Contract, APacketWakesTheReceiverAndNamesItsSender) {
  ASSERT_TRUE(receiver->prepare_to_sleep());
  EXPECT_FALSE(is_readable(receiver->wait_descriptor()));
  const Time before = now();
  send_text(*sender, receiver->address(), "hello", limits.packet_bytes);
  ASSERT_TRUE(becomes_readable(receiver->wait_descriptor(), kPacketPatience));

  Arrival arrival;
  ASSERT_EQ(receiver->receive({&arrival, 1}), 1u);
  EXPECT_EQ(arrival.from, sender->address());
  EXPECT_THAT(packets_of(arrival), testing::ElementsAre("hello"));
  EXPECT_GE(arrival.at.value_or(before), before);
  EXPECT_LE(arrival.at.value_or(before), now());
  EXPECT_EQ(receiver->receive({&arrival, 1}), 0u);
}

TEST_P(Contract, EachFlowKeepsASourcePortOfItsOwn) {
  const std::string text = random_text(100);
  const ConstBytes bytes = std::as_bytes(std::span(text));
  const BurstPiece piece{bytes, sender->register_memory(bytes).value()};
  std::set<Address> sources;
  for (std::size_t i = 0; i < 2 * limits.flows; ++i) {
    const Burst burst{receiver->address(), {&piece, 1}, limits.packet_bytes, std::uint8_t(i % limits.flows)};
    while (sender->send({&burst, 1}) == 0) continue;
    Arrival arrival;
    while (receiver->receive({&arrival, 1}) == 0) {
      ASSERT_TRUE(!receiver->prepare_to_sleep() || becomes_readable(receiver->wait_descriptor(), kPacketPatience));
    }
    EXPECT_EQ(arrival.from == sender->address(), burst.flow == 0);
    sources.insert(arrival.from);
  }
  EXPECT_EQ(sources.size(), limits.flows);
}

TEST_P(Contract, TheLargestBurstIsSegmentedCorrectlyWhereverItsPiecesEnd) {
  const std::size_t packets = packets_in_burst(limits, limits.packet_bytes);
  for (const std::size_t shortfall : {0, 1, 400}) {
    const std::string text = random_text(packets * limits.packet_bytes - shortfall, shortfall);
    send_text(*sender, receiver->address(), text, limits.packet_bytes, (text.size() - 1) / limits.burst_pieces + 1);
    EXPECT_EQ(collect(*receiver, packets), cut(text, limits.packet_bytes));
  }
}

TEST_P(Contract, BuffersAsManyBytesAsItsLimitsDeclare) {
  const std::size_t count = receiver->limits().receive_bytes / limits.packet_bytes;
  for (int round = 0; round < 3; ++round) {
    const auto packets = cut(random_text(count * limits.packet_bytes, round), limits.packet_bytes);
    for (const std::string& packet : packets) send_text(*sender, receiver->address(), packet, limits.packet_bytes);
    ASSERT_TRUE(collect(*receiver, count) == packets) << "round " << round;
  }
}

TEST_P(Contract, AnUnreachablePeerHoldsUpNobody) {
  const Address gone = GetParam().receiver(settings)->address();
  for (const Address& to : {gone, *Address::parse("[::1]:0"), Address::ipv4(0x7f000001, 0)}) {
    send_text(*sender, to, random_text(limits.burst_packets * 600), 600);
  }
  send_text(*sender, receiver->address(), "still here", limits.packet_bytes);
  EXPECT_THAT(collect(*receiver, 1), testing::ElementsAre("still here"));
}

TEST_P(Contract, ManyBurstsInOneCallKeepTheirPacketBoundaries) {
  const std::size_t count = limits.burst_packets > 1 ? 100 : 10;
  const std::string text = random_text(count * 20);
  const ConstBytes bytes = std::as_bytes(std::span(text));
  const MemoryKey key = sender->register_memory(bytes).value();
  std::vector<BurstPiece> pieces(count);
  std::vector<Burst> bursts;
  for (std::size_t i = 0; i < count; ++i) {
    pieces[i] = {bytes.subspan(i * 20, 20), key};
    bursts.push_back({receiver->address(), {&pieces[i], 1}, limits.packet_bytes});
  }
  for (std::span<const Burst> left = bursts; !left.empty(); std::this_thread::yield()) {
    left = left.subspan(sender->send(left));
    EXPECT_LE(sender->unfinished_sends(), limits.send_depth);
  }
  EXPECT_EQ(collect(*receiver, count), cut(text, 20));
}

TEST_P(Contract, APortCannotBeOpenedTwice) {
  settings.port = receiver->address().port;
  EXPECT_THAT([&] { GetParam().receiver(settings); }, testing::ThrowsMessage<Error>(testing::HasSubstr("SENNIT_PORT")));
}

INSTANTIATE_TEST_SUITE_P(, Contract, testing::ValuesIn(kPairings), [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace sennit::test
