// A relay is no reflector, and nothing that is forged or replayed moves a session.
#include "paths/mesh.hpp"

namespace sennit::paths::testing {
namespace {

using Purpose = wire::Envelope::Purpose;
using Step = wire::Envelope::Step;

constexpr std::size_t kRelay = 2, kOutsider = 9;

Datagram sealed_for(std::size_t receiver, const wire::Envelope& envelope, std::string_view key = "key") {
  const auto sealed = wire::EnvelopeKey(Secret::from_text(key)).seal(envelope, address_of(receiver));
  Datagram datagram{.from = kOutsider, .to = receiver, .bytes = {sealed.begin(), sealed.end()}};
  if (envelope.carries_packet()) datagram.bytes.resize(200);
  if (envelope.purpose == Purpose::forward) wire::EnvelopeKey(Secret::from_text(key)).bind_packet(datagram.bytes);
  return datagram;
}

wire::Envelope forward_to(std::size_t machine) {
  return {.purpose = Purpose::forward, .source = address_of(0), .via = address_of(machine)};
}

/// How many packets the relay sends when it is given this one so many times.
std::size_t sent_by_relay(const Datagram& datagram, const Settings& settings = {}, int copies = 1) {
  Mesh mesh(3, settings);
  std::size_t sent = 0;
  mesh.passes = [&](Datagram& packet) {
    sent += packet.from == kRelay ? 1 : 0;
    return false;
  };
  for (int i = 0; i < copies; ++i) mesh.inject(datagram);
  mesh.run(1s);
  return sent;
}

TEST(Bounce, OfATrialCountsOnlyWithinThePeerTimeout) {
  for (const Duration age : {100ms, 60'000ms}) {
    Mesh mesh(2);
    ASSERT_TRUE(mesh.transfer(100, 1s));
    mesh.run(1min);
    mesh.passes = [](Datagram&) { return false; };
    mesh[0].send_to(1, 100);
    mesh.run(7s);
    Datagram trial = sealed_for(
        1, {.step = Step::challenge, .source = address_of(0), .timestamp = wire::timestamp_of(mesh.now - age)});
    mesh.inject({.from = 1, .to = 0, .bytes = trial.bytes, .bounced = true});
    mesh.run(3s);
    const PeerIndex peer = mesh[0].client.peers.intern(address_of(1));
    EXPECT_EQ(mesh[0].client.transport->last_words_of(peer, mesh.now).has_value(), age < 1s);
  }
}

TEST(Relay, ForwardsForAHolderOfTheKey) { EXPECT_EQ(sent_by_relay(sealed_for(kRelay, forward_to(1))), 1U); }

TEST(Relay, IgnoresEveryEnvelopeOfAnotherKey) {
  for (unsigned purpose = 0; purpose <= unsigned(Purpose::adapter_list); ++purpose) {
    wire::Envelope envelope = forward_to(1);
    envelope.purpose = Purpose(purpose);
    envelope.step = Step::challenge;
    EXPECT_EQ(sent_by_relay(sealed_for(kRelay, envelope, "guessed")), 0U);
  }
}

TEST(Relay, IgnoresAnEnvelopeThatWasAlteredOrSealedForAnother) {
  const Datagram genuine = sealed_for(kRelay, forward_to(1));
  for (std::size_t at = wire::kChecksumBytes; at < wire::Envelope::kBytes; ++at) {
    Datagram altered = genuine;
    altered.bytes[at] ^= at == wire::kPrefixBytes - 1 ? std::byte{0x20} : std::byte{3};
    wire::add_checksum(Bytes(altered.bytes).first(wire::Envelope::kBytes));
    EXPECT_EQ(sent_by_relay(altered), 0U) << at;
  }
  Datagram overheard = sealed_for(0, forward_to(1));
  overheard.to = kRelay;
  EXPECT_EQ(sent_by_relay(overheard), 0U);
}

TEST(Relay, SendsNothingOutsideItsAddressVector) {
  EXPECT_EQ(sent_by_relay(sealed_for(kRelay, forward_to(kOutsider))), 0U);
  wire::Envelope trial = forward_to(kOutsider);
  trial.step = Step::search;
  EXPECT_EQ(sent_by_relay(sealed_for(kRelay, trial)), 0U);
}

TEST(Relay, DoesNotForwardWhatWasForwardedBefore) {
  Datagram nested = sealed_for(kRelay, {.purpose = Purpose::relayed, .source = address_of(0), .via = address_of(1)});
  const Packet inner = sealed_for(kRelay, forward_to(1)).bytes;
  nested.bytes.resize(wire::Envelope::kBytes);
  nested.bytes.insert(nested.bytes.end(), inner.begin(), inner.end());
  EXPECT_EQ(sent_by_relay(nested), 0U);
}

TEST(Relay, KeepsWithinItsBudget) {
  const Datagram datagram = sealed_for(kRelay, forward_to(1));
  EXPECT_LT(sent_by_relay(datagram, {.relay_rate = 1000}, 10'000), 2100U);
  EXPECT_EQ(sent_by_relay(datagram, {.relay_rate = 0}), 0U);
  EXPECT_EQ(sent_by_relay(datagram, {.detours = false}), 0U);
}

TEST(Session, IsNotDivertedByAnAttackerWhoKnowsItsClock) {
  Mesh mesh(3);
  ASSERT_TRUE(mesh.transfer(1000, 1s));
  mesh.passes = [](Datagram& packet) {
    EXPECT_NE(packet.to, kOutsider);
    return true;
  };
  for (const Step step : {Step::challenge, Step::response, Step::confirm}) {
    const wire::Timestamp now = wire::timestamp_of(mesh.now);
    mesh.inject(sealed_for(
        0, {.step = step, .source = address_of(1), .via = address_of(kOutsider), .timestamp = now, .echo = now},
        "guessed"));
    EXPECT_TRUE(mesh.transfer(1000, 1s));
  }
  EXPECT_TRUE(mesh[0].changes.empty());
  EXPECT_EQ(mesh[0].client.statistics.dropped_envelopes, 3U);
}

TEST(Session, IsNotMovedBackToADetourByARecordingOfIt) {
  Mesh mesh(3);
  std::vector<Datagram> recorded;
  mesh.passes = [&](Datagram& packet) {
    recorded.push_back(packet);
    return !packet.between(0, 1);
  };
  ASSERT_TRUE(mesh.transfer(10'000, 1s));
  mesh.passes = [](Datagram&) { return true; };
  while (mesh[0].path_to(1).kind == PeerPath::Kind::detour) ASSERT_TRUE(mesh.transfer(1000, 1s));
  for (const Duration later : {1s, 20s, 100s}) {
    mesh.run(later);
    const std::size_t changes = mesh[0].changes.size() + mesh[1].changes.size();
    for (const Datagram& datagram : recorded) mesh.inject(datagram);
    EXPECT_TRUE(mesh.transfer(10'000, 1s));
    EXPECT_EQ(mesh[0].changes.size() + mesh[1].changes.size(), changes);
  }
}

}  // namespace
}  // namespace sennit::paths::testing
