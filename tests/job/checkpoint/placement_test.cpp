#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/random.hpp"
#include "job/checkpoint/repair_plan.hpp"

namespace sennit::checkpoint {
namespace {

std::vector<Address> in_blocks(std::uint32_t machines, std::uint32_t ranks_on_each) {
  std::vector<Address> addresses;
  for (std::uint32_t rank = 0; rank < machines * ranks_on_each; ++rank)
    addresses.push_back(Address::ipv4(rank / ranks_on_each, 1));
  return addresses;
}

std::size_t machines_among(const std::vector<Address>& addresses, std::span<const Rank> ranks) {
  std::set<Address> machines;
  for (const Rank rank : ranks) machines.insert(addresses[rank]);
  return machines.size();
}

/// What the ranks would say after a save, if `lost` had been replaced since.
std::vector<Holding> holdings_without(const Holders& holders, const std::set<Rank>& lost) {
  std::vector<Holding> holdings;
  for (Part part = 0; part < holders.size(); ++part) {
    for (const Rank rank : holders[part]) {
      if (!lost.contains(rank)) holdings.push_back({rank, part});
    }
  }
  std::ranges::stable_sort(holdings, {}, &Holding::rank);
  return holdings;
}

TEST(Placement, CopiesLieOnAsManyMachinesAsThereAreHoweverUnevenThoseAre) {
  Random random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<Address> addresses(1 + random.below(20));
    for (Address& address : addresses) address = Address::ipv4(random.below(1 + random.below(1 + trial % 7)), 1);
    const std::size_t all_copies = 1 + random.below(4), machines = std::set(addresses.begin(), addresses.end()).size();
    const Holders holders = Placement(addresses, static_cast<int>(all_copies) - 1).holders();
    for (Part part = 0; part < addresses.size(); ++part) {
      ASSERT_EQ(holders[part][0], part);
      ASSERT_EQ(holders[part].size(), std::min(all_copies, addresses.size()));
      ASSERT_EQ(std::set(holders[part].begin(), holders[part].end()).size(), holders[part].size());
      ASSERT_EQ(machines_among(addresses, holders[part]), std::min(all_copies, machines));
    }
  }
}

TEST(Placement, Among8000RanksEachKeepsAnEqualShareAndEachMachineHearsFromAFew) {
  for (const int copies : {1, 2, 3}) {
    const Holders holders = Placement(in_blocks(1000, 8), copies).holders();
    std::vector<int> loads(8000);
    std::map<Rank, std::set<Rank>> sending_machines;
    for (Part part = 0; part < holders.size(); ++part) {
      for (const Rank rank : std::span(holders[part]).subspan(1)) {
        ++loads[rank];
        sending_machines[rank / 8].insert(part / 8);
        ASSERT_GE(std::abs(int(rank / 8) - int(part / 8)), 200) << "a rack must not keep its own copies";
      }
    }
    EXPECT_EQ(std::ranges::count(loads, copies), 8000);
    for (const auto& [machine, senders] : sending_machines) ASSERT_LE(senders.size(), 2U * copies);
  }
}

TEST(RepairPlan, RanksThatWereAddedGetNoPart) {
  const std::vector addresses{Address::ipv4(1, 1), Address::ipv4(2, 1), Address::ipv4(3, 1)};
  const RepairPlan plan(Placement(addresses, 1), 2, std::vector<Holding>{{0, 0}, {0, 1}, {1, 0}, {1, 1}});
  EXPECT_EQ(plan.own_part, (std::vector<Part>{0, 1}));
  EXPECT_TRUE(plan.moves.empty());
}

TEST(RepairPlan, ARankThatWasAddedMayInherit) {
  const std::vector addresses{Address::ipv4(1, 1), Address::ipv4(2, 1), Address::ipv4(3, 1)};
  const RepairPlan plan(Placement(addresses, 1), 2, std::vector<Holding>{{1, 0, true}, {1, 1, true}, {2, 1, true}});
  EXPECT_EQ(plan.reader, (std::vector<Rank>{1, 2}));
}

TEST(RepairPlan, MovesOnlyWhatTheLostMachineHeld) {
  const Placement placement(in_blocks(1000, 8), 1);
  const RepairPlan plan(placement, 8000, holdings_without(placement.holders(), {16, 17, 18, 19, 20, 21, 22, 23}));
  EXPECT_EQ(plan.reader, plan.own_part);
  EXPECT_EQ(plan.moves.size(), 16U);
  for (const RepairPlan::Move& move : plan.moves) EXPECT_EQ(move.to / 8, 2U);
}

TEST(RepairPlan, AReplacementOnTheMachineOfItsCopyLeadsToAThirdElsewhere) {
  std::vector<Address> addresses = in_blocks(4, 1);
  const std::vector<Holding> holdings = holdings_without(Placement(addresses, 1).holders(), {0});
  addresses[0] = addresses[2];
  const RepairPlan plan(Placement(addresses, 1), 4, holdings);
  for (const Part part : {0U, 2U}) {
    std::vector<Rank> ranks{2};
    for (const RepairPlan::Move& move : plan.moves) {
      if (move.part == part) ranks.push_back(move.to);
    }
    EXPECT_EQ(machines_among(addresses, ranks), 2U);
  }
}

}  // namespace
}  // namespace sennit::checkpoint
