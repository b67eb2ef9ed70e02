#include "base/neighbour_table.hpp"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace sennit
