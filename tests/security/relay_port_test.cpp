// Somebody without the key who takes the port of a relay that has exited, and so is sent packets of live sessions.
#include <set>

#include "paths/mesh.hpp"
#include "wire/session_packet.hpp"

namespace sennit::paths::testing {
namespace {

constexpr std::size_t kRelay = 2;

/// What machine 0 sends to the relay during a transfer to machine 1, which it cannot reach directly.
std::vector<Datagram> overhear_detour(Mesh& mesh) {
  std::vector<Datagram> heard;
  mesh.passes = [](Datagram& packet) { return !packet.between(0, 1); };
  EXPECT_TRUE(mesh.transfer(1000, 5s));
  mesh.passes = [&](Datagram& packet) {
    if (packet.from == 0 && packet.to == kRelay && packet.in_envelope()) heard.push_back(packet);
    return !packet.between(0, 1);
  };
  EXPECT_TRUE(mesh.transfer(100'000, 5s));
  mesh.passes = [](Datagram& packet) { return !packet.between(0, 1); };
  std::erase_if(heard, [](const Datagram& each) {
    return each.bytes.size() < wire::Envelope::kBytes + wire::Header::kBytes ||
           wire::kind_of(wire::without_envelope(each.bytes)) != wire::Kind::session;
  });
  return heard;
}

TEST(RelayPort, WhoeverSeesRelayedPacketsCannotForgePacketsOfTheirSession) {
  Mesh mesh(3);
  const std::vector<Datagram> heard = overhear_detour(mesh);
  ASSERT_FALSE(heard.empty());
  for (const Datagram& datagram : heard) {
    const ConstBytes packet = wire::without_envelope(datagram.bytes);
    Packet reset(wire::Header::kBytes + wire::AckFrame::kFixedBytes);
    wire::write_header(reset.data(), {.session_id = wire::id_of(packet), .has_ack = true});
    wire::write_ack(&reset[wire::Header::kBytes], {.ack_request = wire::AckRequest::reset}, 0);
    wire::add_checksum(reset);
    mesh.inject({.from = kRelay, .to = 1, .bytes = reset});
  }
  mesh.run(10ms);
  EXPECT_EQ(mesh[1].client.statistics.sessions_failed, 0U);
  EXPECT_EQ(mesh[1].client.statistics.dropped_no_session, heard.size());
}

// A checksum is linear, so a visible one would give away 32 bits of the id.
TEST(RelayPort, TheChecksumOfARelayedPacketRevealsNothingOfTheSessionId) {
  Mesh mesh(3);
  const std::vector<Datagram> heard = overhear_detour(mesh);
  std::uint64_t id = 0;
  mesh.passes = [&](Datagram& packet) {
    const ConstBytes inner = wire::without_envelope(packet.bytes);
    if (packet.from == kRelay && packet.to == 1 && inner.size() > 1000) id = wire::id_of(inner);
    return !packet.between(0, 1);
  };
  ASSERT_TRUE(mesh.transfer(10'000, 5s));
  ASSERT_NE(id, 0U);
  for (const Datagram& datagram : heard) {
    Packet packet(datagram.bytes.begin() + wire::Envelope::kBytes, datagram.bytes.end());
    store(&packet[wire::kChecksumBytes], id);
    ASSERT_FALSE(wire::checksum_holds(packet));
  }
}

// A checksum under a mask could be mended without knowing either.
TEST(RelayPort, ARelayForwardsNoPacketThatWasAltered) {
  Mesh mesh(3);
  const std::vector<Datagram> heard = overhear_detour(mesh);
  mesh.run(1s);
  const Statistics& relay = mesh[kRelay].client.statistics;
  for (const Datagram& genuine : {heard.front(), heard.back()}) {
    const std::uint64_t relayed = relay.packets_relayed, dropped = relay.dropped_envelopes;
    mesh.passes = [](Datagram& packet) { return packet.from != kRelay; };
    mesh.inject(genuine);  // So the relay has just accepted the same envelope.
    for (std::size_t at = wire::Envelope::kBytes; at < genuine.bytes.size(); ++at) {
      Datagram altered = genuine;
      altered.bytes[at] ^= std::byte{1};
      mesh.inject(altered);
      mesh.run(10us);
    }
    mesh.run(1ms);
    EXPECT_EQ(relay.packets_relayed - relayed, 1U);
    EXPECT_EQ(relay.dropped_envelopes - dropped, genuine.bytes.size() - wire::Envelope::kBytes);
  }
}

// Each forgery is made of genuine parts, and has its envelope's checksum mended. It follows the genuine packet, whose
// envelope the relay may remember, and goes to both ends as well.
TEST(RelayPort, NothingThatIsCutAndPastedFromRelayedPacketsIsTakenAnywhere) {
  constexpr std::size_t kEnvelope = wire::Envelope::kBytes;
  Mesh mesh(3);
  const std::vector<Datagram> heard = overhear_detour(mesh);
  mesh.run(1s);
  mesh.passes = [](Datagram&) { return false; };
  const auto taken = [&] { return mesh[kRelay].client.statistics.packets_relayed; };
  const std::uint64_t received = mesh[1].client.received;
  const auto refuses = [&](const Datagram& genuine, Packet forged) {
    wire::add_checksum(Bytes(forged).first(kEnvelope));
    if (forged == genuine.bytes) return true;
    const std::uint64_t before = taken();
    mesh.inject(genuine);
    for (const std::size_t to : {kRelay, 0UL, 1UL}) mesh.inject({.from = 0, .to = to, .bytes = forged});
    mesh.run(100us);
    return taken() - before == 1;
  };
  for (const Datagram& genuine : {heard.front(), heard.back()}) {
    const Packet& bytes = genuine.bytes;
    for (std::size_t bit = 8 * wire::kChecksumBytes; bit < 8 * kEnvelope; ++bit) {
      Packet forged = bytes;
      forged[bit / 8] ^= std::byte{1} << bit % 8;
      ASSERT_TRUE(refuses(genuine, forged)) << "bit " << bit;
    }
    for (std::size_t size = kEnvelope; size < bytes.size() + 16; size += size < 2 * kEnvelope ? 1 : 7) {
      Packet forged = bytes;
      forged.resize(size);
      ASSERT_TRUE(refuses(genuine, forged)) << "size " << size;
    }
    for (const Datagram& other : heard) {
      for (const std::size_t cut : {wire::kPrefixBytes - 1, kEnvelope, kEnvelope + wire::kPrefixBytes - 1}) {
        Packet forged = other.bytes;
        std::copy_n(bytes.begin(), cut, forged.begin());
        ASSERT_TRUE(forged == other.bytes || refuses(genuine, forged)) << "cut " << cut;
      }
    }
  }
  EXPECT_EQ(mesh[1].client.received, received);
  EXPECT_EQ(mesh[0].client.statistics.sessions_failed + mesh[1].client.statistics.sessions_failed, 0U);
}

TEST(RelayPort, NoTwoRelayedPacketsShareAMask) {
  Mesh mesh(3);
  std::set<std::uint64_t> masked_ids;
  std::set<Packet> packets;
  const auto keep = [&](const Datagram& datagram) {
    const ConstBytes packet = wire::without_envelope(datagram.bytes);
    masked_ids.insert(wire::id_of(packet));
    packets.insert(datagram.bytes);
  };
  overhear_detour(mesh);
  // A relay that has gone is sent probes, which differ in little but their timestamps.
  mesh.passes = [&](Datagram& packet) {
    if (packet.from == 0 && packet.to == kRelay && packet.bytes.size() > wire::Envelope::kBytes) keep(packet);
    return false;
  };
  EXPECT_FALSE(mesh.transfer(1000, 8s));
  EXPECT_GT(packets.size(), 50U);
  EXPECT_EQ(masked_ids.size(), packets.size());
}

TEST(RelayPort, MaskedHeadersPassUnderEncryptionToo) {
  Mesh mesh(3, {.encrypt = true});
  EXPECT_FALSE(overhear_detour(mesh).empty());
  EXPECT_EQ(mesh[1].client.statistics.dropped_corrupt, 0U);
}

// Checking the tag takes a hash for each word, so a large body would cost us far more than it costs its sender.
TEST(Envelope, ABodyLargerThanAnyOfOursIsRefused) {
  const wire::EnvelopeKey key(Secret::from_text("key"));
  for (const std::size_t size : {ProviderLimits::least_packet_bytes, ProviderLimits::least_packet_bytes + 1}) {
    Packet bytes(size);
    const ConstBytes body = ConstBytes(bytes).subspan(wire::Envelope::kBytes);
    std::ranges::copy(key.seal({.purpose = wire::Envelope::Purpose::adapter_list}, address_of(0), body), bytes.begin());
    EXPECT_EQ(key.open(bytes, address_of(0)).has_value(), size == ProviderLimits::least_packet_bytes);
  }
}

}  // namespace
}  // namespace sennit::paths::testing
