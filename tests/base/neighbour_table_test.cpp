#include "base/neighbour_table.hpp"

#include <gmock/gmock.h>

#include <sstream>

#include "sennit/status.hpp"

namespace sennit {
namespace {

TEST(NeighbourTable, OnlyOtherMachinesOfTheOwnSubnetCountAndEachOnce) {
  constexpr std::uint32_t kSubnet = 0x0a000000, kRouted = 0x0a010000;
  const Interface own{
      .name = "eth0", .address = Address::ipv4(kSubnet + 1, 0), .netmask = Address::ipv4(0xffff0000, 0)};
  std::vector<Address> job;
  for (std::uint32_t machine = 1; machine <= kDefaultNeighbours + 1; ++machine) {
    job.insert(job.end(), {Address::ipv4(kSubnet + machine, 7000), Address::ipv4(kSubnet + machine, 7002),
                           Address::ipv4(kRouted + machine, 7000)});
  }
  EXPECT_NO_THROW(require_room_for_neighbours(own, job, kDefaultNeighbours));
  job.push_back(Address::ipv4(kSubnet + 5000, 7000));
  EXPECT_THAT([&] { require_room_for_neighbours(own, job, kDefaultNeighbours); },
              testing::ThrowsMessage<Error>(testing::AllOf(testing::HasSubstr("1025 other machines"),
                                                           testing::HasSubstr("net.ipv4.neigh.default.gc_thresh3"))));
}

TEST(NeighbourTable, MachinesBehindATunnelOrWithPermanentEntriesDoNotCount) {
  Interface own{.name = "eth0", .address = *parse_ip("10.0.0.1"), .netmask = *parse_ip("255.255.0.0")};
  const std::vector job{*parse_ip("10.0.0.2"), *parse_ip("10.0.0.3"), *parse_ip("10.0.0.4")};
  const std::vector<Address> pinned = pinned_neighbours(
      std::istringstream("IP address       HW type     Flags       HW address            Mask     Device\n"
                         "10.0.0.2         0x1         0x6         02:00:00:00:00:02     *        eth0\n"
                         "10.0.0.3         0x1         0x2         02:00:00:00:00:03     *        eth0\n"));
  EXPECT_NO_THROW(require_room_for_neighbours(own, job, 2, pinned));
  EXPECT_THROW(require_room_for_neighbours(own, job, 1, pinned), Error);
  own.has_neighbours = false;
  EXPECT_NO_THROW(require_room_for_neighbours(own, job, 1, {}));
}

}  // namespace
}  // namespace sennit
