#include "base/machine_adapters.hpp"

#include <gmock/gmock.h>

namespace sennit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::string> guesses(const std::vector<std::string>& own, const std::string& netmask,
                                 const std::string& peer) {
  std::vector<Interface> interfaces;
  interfaces.reserve(own.size());
  for (const std::string& ip : own)
    interfaces.push_back({.address = *Address::parse(ip + ":0"), .netmask = *Address::parse(netmask + ":0")});
  std::vector<std::string> texts;
  for (const Address& each : adapters_numbered_like(interfaces, *Address::parse(peer)))
    texts.push_back(each.to_string());
  return texts;
}

TEST(AdaptersNumberedAlike, AreAsFarApartAsOurs) {
  EXPECT_THAT(guesses({"10.2.0.200", "10.1.0.200", "192.168.0.200"}, "255.255.0.0", "10.2.1.3:7"),
              ElementsAre("10.1.1.3:7", "192.168.1.3:7"));
  EXPECT_THAT(guesses({"10.0.0.5", "10.0.0.105"}, "255.255.255.0", "10.0.0.2:7"), ElementsAre("10.0.0.102:7"));
  EXPECT_THAT(guesses({"[fd01::5]", "[fd02::5]"}, "[ffff::]", "[fd01::1:2]:7"), ElementsAre("[fd02::1:2]:7"));
}

TEST(AdaptersNumberedAlike, AreNeverSoughtBeyondOurOwnSubnets) {
  EXPECT_THAT(guesses({"10.1.0.5", "10.2.0.5"}, "255.255.255.0", "10.1.3.9:7"), IsEmpty());
  EXPECT_THAT(guesses({"10.1.0.5", "10.2.0.5"}, "255.255.255.0", "[fd01::9]:7"), IsEmpty());
  EXPECT_THAT(guesses({"10.1.0.5"}, "255.255.255.0", "10.1.0.9:7"), IsEmpty());
}

}  // namespace
}  // namespace sennit
