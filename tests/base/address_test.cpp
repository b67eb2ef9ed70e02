#include "sennit/address.hpp"

#include <gtest/gtest.h>

namespace sennit {
namespace {

TEST(Address, SurvivesTheTripThroughText) {
  for (const char* text : {"192.0.2.7:4000", "[2001:db8::7]:1", "[::1]:65535"}) {
    EXPECT_EQ(Address::parse(text).value().to_string(), text);
  }
  EXPECT_EQ(Address::parse("127.0.0.1:9"), Address::ipv4(0x7f000001, 9));
}

TEST(Address, RefusesTextThatIsNoAddress) {
  for (const char* text : {"", "192.0.2.7", "192.0.2.7:", "192.0.2.7:65536", "host:1", "::1:5", "1.2.3.4:5x"}) {
    EXPECT_FALSE(Address::parse(text)) << text;
  }
}

}  // namespace
}  // namespace sennit
