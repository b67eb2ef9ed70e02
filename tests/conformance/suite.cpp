#include "conformance/suite.hpp"

#include <fstream>

#include "unix_provider.hpp"

namespace sennit::test {
namespace {

const Network kNetworks[] = {
    {.name = "udp", .providers = {"udp"}, .settings = {kEthernet}, .carries_gigabytes = true},
    {.name = "udp_ipv6", .providers = {"udp"}, .settings = {{"interface", "::1"}}, .carries_gigabytes = true},
    {.name = "udp_no_offload", .providers = {"udp"}, .settings = {kEthernet, {"offload", "off"}}},
    {.name = "udp_encrypted", .providers = {"udp"}, .settings = {kEthernet, kEncrypted}, .carries_gigabytes = true},
    {.name = "direct_encrypted_loss_5",
     .providers = {"direct", "udp"},
     .settings = {kEthernet, kEncrypted, {"inject_loss", "5"}}},
    {.name = "shm", .providers = {"shm"}, .carries_gigabytes = true},
    {.name = "shm_and_udp", .providers = {"shm,udp", "shm,udp", "udp"}, .settings = {kEthernet}},
    {.name = "direct", .providers = {"direct"}, .settings = {kEthernet}, .carries_gigabytes = true},
    {.name = "direct_to_udp", .providers = {"direct", "udp"}, .settings = {kEthernet}},
    {.name = "udp_to_direct", .providers = {"udp", "direct"}, .settings = {kEthernet}},
    {.name = "direct_ring_8_loss_5",
     .providers = {"direct"},
     .settings = {kEthernet, {"direct_ring", "8"}, {"inject_loss", "5"}}},
    {.name = "tcp", .providers = {"tcp"}, .carries_gigabytes = true},
    {.name = "tcp_encrypted_loss_5_four_connections",
     .providers = {"tcp"},
     .settings = {kEncrypted, {"inject_loss", "5"}, {"tcp_connections", "4"}}},
    {.name = "outside_provider", .providers = {"unix"}},
    {.name = "lab_loss_1", .providers = {"shm,udp"}, .settings = {{"interface", "eth0"}}, .lab_loss_percent = 1},
    {.name = "lab_loss_30", .providers = {"shm,udp"}, .settings = {{"interface", "eth0"}}, .lab_loss_percent = 30},

    // The encrypted twins of those above. Shared memory is never encrypted, and the chaos check encrypts in the lab.
    {.name = "udp_ipv6_encrypted", .providers = {"udp"}, .settings = {{"interface", "::1"}, kEncrypted}},
    {.name = "udp_no_offload_encrypted", .providers = {"udp"}, .settings = {kEthernet, {"offload", "off"}, kEncrypted}},
    {.name = "shm_and_udp_encrypted", .providers = {"shm,udp", "shm,udp", "udp"}, .settings = {kEthernet, kEncrypted}},
    {.name = "direct_encrypted", .providers = {"direct"}, .settings = {kEthernet, kEncrypted}},
    {.name = "direct_ring_8_loss_5_encrypted",
     .providers = {"direct"},
     .settings = {kEthernet, {"direct_ring", "8"}, {"inject_loss", "5"}, kEncrypted}},
    {.name = "outside_provider_encrypted", .providers = {"unix"}, .settings = {kEncrypted}},
    // Of three ranks, two use AEGIS with each other and AES-GCM with the one between them.
    {.name = "udp_loss_1_encrypted_mixed_ciphers",
     .providers = {"udp"},
     .settings = {kEthernet, kEncrypted, {"inject_loss", "1"}},
     .ciphers = {"auto", "aes-gcm"}},
};

bool has_ipv6_loopback() {
  std::ifstream addresses("/proc/net/if_inet6");
  for (std::string line; std::getline(addresses, line);) {
    if (line.starts_with(std::string(31, '0') + '1')) return true;
  }
  return false;
}

}  // namespace

INSTANTIATE_TEST_SUITE_P(Over, Conformance, testing::ValuesIn(kNetworks), testing::PrintToStringParamName());

void add_outside_provider(Fabric& fabric) { fabric.add_provider("unix", example::make_unix_provider); }

Rank::Rank(const Team& members, const Settings& settings)
    : Node(settings, {}, add_outside_provider), id(members.rank()), team_(members) {
  team_.introduce(*this);
}

void Conformance::SetUp() {
  if (GetParam().lab_loss_percent) {
    SENNIT_SKIP_WITHOUT_NETLAB();
  }
  settings = private_settings("");
  settings.encrypt = false;  // Each network that encrypts says so in its name.
  for (const auto& [name, value] : GetParam().settings) settings.set(name, value);
  if (settings.interface == "::1" && !has_ipv6_loopback()) GTEST_SKIP() << "this machine has no IPv6";
}

void Conformance::run(int ranks, const Body& body) {
  const Network& network = GetParam();
  std::optional<Netlab> lab;
  if (network.lab_loss_percent) lab.emplace(ranks, "wire").run("loss " + std::to_string(*network.lab_loss_percent));
  Team::run(ranks, [&](const Team& team) {
    if (lab) lab->enter(team.rank());
    settings.providers = network.providers[team.rank() % network.providers.size()];
    settings.set("cipher", network.ciphers[team.rank() % network.ciphers.size()]);
    Rank rank(team, settings);
    body(rank);
    rank.barrier();
    // These networks damage nothing. A packet that was sealed wrongly is sent again, so only this count shows it.
    if (settings.encrypt && !sends_garbage) {
      EXPECT_EQ(rank.endpoint.statistics().dropped_corrupt, 0U);
    }
  });
}

void Conformance::run(const Body& first, const Body& second) {
  run(2, [&](Rank& rank) { (rank.id == 0 ? first : second)(rank); });
}

std::vector<std::size_t> awkward_sizes() {
  std::vector<std::size_t> sizes{0, 1, 7, 8, 100, (1 << 20) + 3, 3 << 20};
  for (std::size_t size = 1360; size <= 1480; size += 15) sizes.push_back(size);
  for (const std::size_t edge : {4 << 10, 16 << 10, 64 << 10, 256 << 10}) {
    sizes.insert(sizes.end(), {edge - 1, edge, edge + 1});
  }
  return sizes;
}

}  // namespace sennit::test
