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

static_assert(sizeof(Identity) == 32 && std::has_unique_object_representations_v<Identity>);

TEST(Identity, SurvivesTheTripThroughText) {
  for (const char* text :
       {"192.0.2.7:4000@000000000000002a", "[2001:db8::7]:1@fffffffffffffffe", "[::1]:1@first", "192.0.2.7:4000"})
    EXPECT_EQ(Identity::parse(text).value().to_string(), text);
  EXPECT_EQ(Identity::parse(" 127.0.0.1:9@000000000000002A\r\n"), Identity(Address::ipv4(0x7f000001, 9), 42));
  EXPECT_EQ(Identity::parse("127.0.0.1:9@ffffffffffffffff"), Identity::parse("127.0.0.1:9@first"));
}

TEST(Identity, RefusesTextThatIsDamagedOrCutShort) {
  for (const std::string digits :
       {"", "5f0c9a31d2e47b6", "5f0c9a31d2e47b688", "0x0c9a31d2e47b68", "-f0c9a31d2e47b68", "5f0c9a31d2e47b6g"})
    EXPECT_FALSE(Identity::parse("192.0.2.7:4000@" + digits)) << digits;
  for (const char* text : {"", " ", "@5f0c9a31d2e47b68", "192.0.2.7@5f0c9a31d2e47b68"})
    EXPECT_FALSE(Identity::parse(text)) << text;
}

}  // namespace
}  // namespace sennit
