// What gives way when the table of endpoints is full, or a witness is out of descriptors.
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/resource.h>

#include "fabric/witness/witness.hpp"
#include "support/netlab.hpp"
#include "support/process.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;
using Entry = fabric::EndpointTable::Entry;

Address at_port(std::size_t offset) {
  return Address::ipv4(INADDR_LOOPBACK, static_cast<std::uint16_t>(7000 + offset));
}

TEST(WitnessRoom, RetiredWordsStayUntilTheTableIsFullAndThenTheOldestGo) {
  fabric::EndpointTable table(Secret::generate());
  std::vector<Entry> all;
  while (const auto entry = table.add(at_port(all.size()), 1)) all.push_back(*entry);
  ASSERT_GT(all.size(), 4U);
  for (int i = 0; i < 3; ++i) table.set_last_words(all[i], 77), table.mark_gone(all[i]);
  table.retire(all[1], Time(2s));
  table.retire(all[2], Time(1s));
  table.retire(all[3], Time(3s));
  EXPECT_FALSE(table.holds(all[3]));

  EXPECT_TRUE(table.add(at_port(all.size()), 1));
  EXPECT_EQ(table.last_words(all[2]), 77U);
  EXPECT_TRUE(table.add(at_port(all.size() + 1), 1));
  EXPECT_FALSE(table.holds(all[2]));
  EXPECT_EQ(table.last_words(all[1]), 77U);
  EXPECT_TRUE(table.add(at_port(all.size() + 2), 1));
  EXPECT_FALSE(table.add(at_port(all.size() + 3), 1));
  EXPECT_EQ(table.last_words(all[0]), 77U);
}

TEST(WitnessRoom, AWitnessThatIsOutOfDescriptorsKeepsLastWordsFirst) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  Process([](const Channel&) {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    ASSERT_EQ(std::system("ip link set lo up"), 0);
    constexpr std::size_t kRoom = 32;
    const rlimit limit{4 * kRoom, 4 * kRoom};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
    const Secret key = Secret::generate();
    fabric::EndpointTable table(key);
    std::vector<Entry> all;
    for (std::size_t i = 0; i < 4 * kRoom; ++i) {
      all.push_back(table.add(at_port(i), 1).value());
      if (i % 4 == 0) table.set_last_words(all.back(), 77);
    }
    fabric::Witness(table, key).sweep_now();
    for (std::size_t i = 0; i < all.size(); i += 4) EXPECT_TRUE(table.has_last_words(all[i])) << i;
  }).join();
}

}  // namespace
}  // namespace sennit::test
