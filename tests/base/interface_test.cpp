#include "base/interface.hpp"

#include <gmock/gmock.h>

#include <sstream>

#include "base/facing_address.hpp"
#include "sennit/status.hpp"

namespace sennit {
namespace {

Address ip(const std::string& text) { return *Address::parse(text + ":0"); }

class InterfaceChoice : public testing::Test {
 protected:
  std::string choose(std::string_view wanted) { return host_text(choose_interface(interfaces, wanted).address); }

  std::vector<Interface> interfaces{
      {.name = "lo", .address = ip("127.0.0.1"), .loopback = true},
      {.name = "docker0", .address = ip("172.17.0.1"), .has_carrier = false},
      {.name = "ib0", .address = ip("[2001:db8::7]")},
      {.name = "ib0", .address = ip("10.1.2.3")},
      {.name = "eth0", .address = ip("192.0.2.7"), .has_default_route = true},
  };
};

TEST_F(InterfaceChoice, PrefersTheDefaultRouteThenAnyLiveLinkThenLoopback) {
  for (const char* expected : {"192.0.2.7", "10.1.2.3", "2001:db8::7", "127.0.0.1"}) {
    EXPECT_EQ(choose(""), expected);
    interfaces.pop_back();
  }
}

TEST_F(InterfaceChoice, TakesANameAnAddressOrASubnet) {
  EXPECT_EQ(choose("ib0"), "10.1.2.3");
  EXPECT_EQ(choose("172.17.0.1"), "172.17.0.1");
  EXPECT_EQ(choose("10.0.0.0/15"), "10.1.2.3");
  EXPECT_EQ(choose("2001:db8::/32"), "2001:db8::7");
  EXPECT_EQ(choose("[2001:db8::7]"), "2001:db8::7");
  EXPECT_EQ(choose("0.0.0.0"), "192.0.2.7");
  EXPECT_EQ(choose("::"), "2001:db8::7");
  EXPECT_EQ(choose("127.3.2.1"), "127.3.2.1");
}

TEST_F(InterfaceChoice, ARoutedAddressOnLoopbackComesAfterAdaptersAndBeforeLocalhost) {
  interfaces = {interfaces[0],
                {.name = "lo", .address = ip("10.50.0.1"), .loopback = true},
                {.name = "docker0", .address = ip("172.17.0.1")}};
  EXPECT_EQ(choose(""), "10.50.0.1");
  EXPECT_EQ(choose("lo"), "10.50.0.1");
  EXPECT_EQ(choose("127.0.0.1"), "127.0.0.1");
  interfaces.push_back({.name = "eth0", .address = ip("192.0.2.7")});
  EXPECT_EQ(choose(""), "192.0.2.7");
}

TEST_F(InterfaceChoice, AnUnknownInterfaceIsRefusedWithAListOfTheChoices) {
  for (const char* wanted : {"eth1", "10.0.0.0/16", "10.0.0.0/33", "10.1.2.3/", "10.1.2.4"}) {
    EXPECT_THAT([&] { choose(wanted); }, testing::ThrowsMessage<Error>(testing::HasSubstr("ib0 (10.1.2.3)"))) << wanted;
  }
}

TEST(FacingAddress, IsInTheSubnetWithTheMostListedHostsThatAreNotContainers) {
  const Address netmask = ip("255.255.0.0");
  const std::vector<Interface> interfaces{
      {.name = "eth0", .address = ip("192.0.2.7"), .has_default_route = true, .netmask = netmask},
      {.name = "docker0", .address = ip("172.17.0.1"), .netmask = netmask},
      {.name = "eth1", .address = ip("10.1.2.3"), .netmask = netmask}};
  const auto choose = [&](const std::string& hosts) {
    std::istringstream file(hosts);
    return address_with_most_listed_hosts(interfaces, file);
  };
  EXPECT_EQ(choose("127.0.1.1 head\n10.1.2.3 head\n# 10.1.2.4 old\n172.17.0.2 container\n"), std::nullopt);
  EXPECT_EQ(choose("192.0.2.1 gateway\r\n  10.1.2.4\tn1\r\n10.1.2.5 n2"), ip("10.1.2.3"));
  EXPECT_EQ(choose("10.1.2.4 n1\n192.0.2.1 gateway\n"), ip("192.0.2.7"));
}

TEST(InterfaceList, HasLoopback) {
  const Interface found = choose_interface(list_interfaces(), "127.0.0.1");
  EXPECT_TRUE(found.loopback);
  EXPECT_TRUE(found.has_carrier);
  EXPECT_GE(found.mtu, 1500u);
}

}  // namespace
}  // namespace sennit
