// Somebody without the key who asks a witness in the name of a neighbour that does not exist. The table of neighbours
// is shared by all namespaces, so one forged address stands in for the many that would each take an entry.
#include "fabric/witness/witness.hpp"

#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>

#include "attacker.hpp"
#include "support/netlab.hpp"
#include "support/process.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

/// How many datagrams the programs of this network namespace have read, and how many they have sent.
std::pair<int, int> udp_counts() {
  std::ifstream counters("/proc/self/net/snmp");
  std::string word;
  for (int lines = 0; lines < 2 && counters >> word;) lines += word == "Udp:";
  int read = 0, unused = 0, sent = 0;
  counters >> read >> unused >> unused >> sent;
  return {read, sent};
}

TEST(Witness, StopsAnsweringWhileItsAnswersWaitForNeighboursThatDoNotExist) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  Process([](const Channel&) {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    ASSERT_EQ(std::system("ip link set lo up && ip link add near up type veth peer name far && ip link set far up &&"
                          "ip address add 10.9.0.1/24 dev near &&"
                          "ip ntable change name arp_cache dev near retrans 100000 queue 10000"),
              0);
    const Secret key = Secret::generate();
    const Address gone = *Address::parse("10.9.0.1:7000");
    fabric::EndpointTable table(key);
    ASSERT_TRUE(table.add(gone, 1));
    const fabric::Witness witness(table, key);
    bench::Attacker honest(gone), forger(gone, Address::parse("10.9.0.2:7001"));
    const std::vector<std::byte> packet(wire::ExitNotice::kBytes);
    // Half of all notices come from other ports, but the answer to a short packet never does.
    const auto await_answer = [&] {
      for (; honest.take_answers().empty(); std::this_thread::sleep_for(100ms))
        honest.send(ConstBytes(packet).first(wire::kPrefixBytes));
    };
    await_answer();

    constexpr int kForged = 2000, kBatch = 50;
    const auto [read_before, sent_before] = udp_counts();
    for (int forged = kBatch; forged <= kForged; forged += kBatch) {
      for (int i = 0; i < kBatch; ++i) forger.send(packet);
      while (udp_counts().first < read_before + forged) std::this_thread::sleep_for(1ms);
    }
    const int answers = udp_counts().second - sent_before - kForged;
    EXPECT_GT(answers, 20);
    EXPECT_LT(answers, 512) << "that is half of a table of the default size";

    ASSERT_EQ(std::system("ip neighbour flush dev near nud all"), 0);
    honest.take_answers();
    await_answer();
  }).join();
}

}  // namespace
}  // namespace sennit::test
