// Somebody who reads, alters and replays the packets of a job that encrypts.
#include <algorithm>
#include <atomic>
#include <set>

#include "attacker.hpp"
#include "security/tap.hpp"
#include "security/victim.hpp"
#include "wire/packet.hpp"
#include "wire/packet_key.hpp"

namespace sennit::test {
namespace {

using Packet = std::vector<std::byte>;

constexpr std::uint64_t kSecretWord = 0x5ec2e75ec2e75ec2;

Settings encrypting() {
  Settings settings = private_settings("udp");
  settings.encrypt = true;
  return settings;
}

/// Writes the secret, adds 1 to the word after it, and returns what that was before.
std::uint64_t do_business(Node& node, Peer victim) {
  const std::vector<std::uint64_t> secrets(10'000, kSecretWord);
  std::uint64_t before = 0;
  node.finish(node.endpoint.write(victim, Victim::kForPeers + 8, secrets));
  node.finish(node.endpoint.fetch_add(victim, Victim::kForPeers, 1, before));
  return before;
}

void replay(const std::vector<Packet>& recorded, const Address& victim) {
  bench::Attacker attacker(victim);
  Random random(1);
  for (Packet packet : recorded) {
    attacker.send(packet);
    packet[wire::kChecksumBytes + random.below(packet.size() - wire::kChecksumBytes)] ^= std::byte{1};
    wire::add_checksum(packet);
    attacker.send(packet);
  }
}

/// The packets of a process that does its business twice and leaves. In between, they are played to the victim again.
std::vector<Packet> record_business(Settings settings, const Address& victim) {
  Process peer([&](const Channel& test) {
    settings.providers = "tap";
    Node node(settings, {}, Tap::with([&](Bytes packet) {
                test.put_bytes({reinterpret_cast<char*>(packet.data()), packet.size()});
              }));
    EXPECT_EQ(do_business(node, node.peers.insert(victim, Identity::kFirst)), 0U);
    test.put_bytes("?");
    test.get();
    EXPECT_EQ(do_business(node, Peer{0}), 1U);
    EXPECT_EQ(node.endpoint.statistics().sessions_opened, 1U);
  });
  std::vector<Packet> recorded;
  while (const auto message = peer.channel().get_bytes()) {
    if (message == "?") {
      replay(recorded, victim);
      peer.channel().put();
    } else {
      const ConstBytes bytes = std::as_bytes(std::span(*message));
      recorded.emplace_back(bytes.begin(), bytes.end());
    }
  }
  peer.join();
  return recorded;
}

bool shows_secret(ConstBytes packet) { return !std::ranges::search(packet, bytes_of(kSecretWord)).empty(); }

TEST(Wiretap, ReadsWhatIsNotEncrypted) {
  Settings settings = private_settings("udp");
  settings.encrypt = false;
  Victim victim(settings);
  Process([&](const Channel&) {
    settings.providers = "tap";
    std::atomic<bool> shown = false;
    Node node(settings, {}, Tap::with([&](Bytes packet) { shown = shown || shows_secret(packet); }));
    do_business(node, node.peers.insert(victim.address(), Identity::kFirst));
    EXPECT_TRUE(shown);
  }).join();
}

TEST(Wiretap, ReadsNothingAndSeesNoNonceTwice) {
  const Settings settings = encrypting();
  Victim victim(settings);
  const std::vector<Packet> recorded = record_business(settings, victim.address());
  EXPECT_TRUE(std::ranges::none_of(recorded, shows_secret));
  std::set<std::uint64_t> nonces;
  for (const Packet& packet : recorded) {
    if (wire::kind_of(packet) != wire::Kind::session) continue;
    EXPECT_TRUE(
        nonces.insert(load<std::uint64_t>(ConstBytes(packet).last(wire::PacketKey::kTrailerBytes).data())).second);
  }
  EXPECT_GT(nonces.size(), 100U);
  EXPECT_GT(victim.examine().statistics.dropped_corrupt, 0U);
}

TEST(Wiretap, CannotReplayPacketsToTheNextJobAtTheSameAddress) {
  const Settings settings = encrypting();
  std::optional<Victim> victim(settings);
  const std::vector<Packet> recorded = record_business(settings, victim->address());
  victim->examine();
  const Address address = victim->address();
  victim.emplace(settings, EndpointOptions{address});
  Process([&](const Channel&) { replay(recorded, address); }).join();
  EXPECT_GT(victim->expect_unharmed().dropped_no_session, 0U);
}

TEST(Wiretap, CannotDowngradeAnEndpointToPlainText) {
  Settings settings = encrypting();
  Victim victim(settings);
  Process([&](const Channel&) {
    settings.encrypt = false;
    Node node(settings);
    EXPECT_EQ(node.outcome(node.endpoint.send(node.peers.insert(victim.address()), 0, {})), Errc::peer_refused);
  }).join();
  victim.expect_unharmed();
}

TEST(Encryption, GoesOnWhileTheProcessExits) {
  const Settings settings = encrypting();
  Victim victim(settings);
  Process([&](const Channel&) {
    // Registered first, so it runs after all that OpenSSL might register.
    static Node* node = nullptr;
    std::atexit([] { _exit(do_business(*node, Peer{0}) == 0 && do_business(*node, Peer{1}) == 0 ? 0 : 1); });
    node = new Node(settings);
    new MemoryRegion(node->domain.allocate(100'000, {.key = Victim::kForPeers.key}));
    node->peers.insert(victim.address(), Identity::kFirst);
    node->peers.insert(node->endpoint.address(), Identity::kFirst);
    std::exit(1);
  }).join();
}

}  // namespace
}  // namespace sennit::test
