#include "base/foreign_addresses.hpp"

#include <gtest/gtest.h>

#include "base/interface.hpp"

namespace sennit {
namespace {

// 192.0.2.0/24 is kept for documentation (RFC 5737). Nothing is sent.
TEST(ForeignAddresses, AreThoseThatTheKernelDoesNotHave) {
  ForeignAddresses foreign(*parse_ip("127.0.0.1"));
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(foreign.contains(*parse_ip("192.0.2.77")));
    EXPECT_FALSE(foreign.contains(*parse_ip("127.0.0.1")));
    EXPECT_FALSE(foreign.contains(*parse_ip("127.0.0.2")));
    EXPECT_FALSE(foreign.contains(*parse_ip("::1")));
  }
}

TEST(ForeignAddresses, AreNoneOnANetworkThatTheKernelDoesNotKnow) {
  EXPECT_FALSE(ForeignAddresses(*parse_ip("192.0.2.78")).contains(*parse_ip("192.0.2.77")));
}

}  // namespace
}  // namespace sennit
