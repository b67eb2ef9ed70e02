#include "job/membership/overlay.hpp"

#include <gtest/gtest.h>

#include <set>

#include "base/random.hpp"

namespace sennit::membership {
namespace {

struct Job {
  Job(Slot ranks, const std::function<std::uint32_t(Slot)>& machine_of) {
    std::vector<Member> members;
    for (Slot slot = 0; slot < ranks; ++slot) {
      members.push_back({.slot = slot, .monitor = Address::ipv4(machine_of(slot), static_cast<std::uint16_t>(slot))});
      all.append(slot);
    }
    view = std::make_shared<const View>(View::found(std::move(members)));
  }

  Overlay::Neighbours neighbours(Slot slot, const SlotSet& present, std::uint32_t radix = Overlay::kRadix) const {
    return Overlay(view, slot, radix).neighbours(present, all);
  }

  std::shared_ptr<const View> view;
  SlotSet all;
};

/// Returns the members below this one, itself included.
SlotSet expect_tree_below(const Job& job, Slot slot, const SlotSet& present, std::uint32_t radix) {
  const Overlay::Neighbours neighbours = job.neighbours(slot, present, radix);
  SlotSet below = SlotSet::of(slot);
  for (const Member* child : neighbours.children) {
    EXPECT_EQ(job.neighbours(child->slot, present, radix).parent->slot, slot);
    const SlotSet further = expect_tree_below(job, child->slot, present, radix);
    EXPECT_TRUE((below & further).empty());
    below |= further;
  }
  EXPECT_EQ(neighbours.subtree, below);
  return below;
}

TEST(Overlay, WhoeverIsSuspectedTheOthersFormOneTree) {
  Random random(1);
  for (int trial = 0; trial < 200; ++trial) {
    const auto machines = static_cast<std::uint32_t>(1 + random.below(40));
    const Job job(1 + random.below(120), [&](Slot slot) { return trial % 2 == 0 ? slot / 5 : random.below(machines); });
    SlotSet present = SlotSet::of(random.below(job.all.size()));
    const double share = random.fraction();
    for (const Member& member : job.view->members) present |= random.chance(share) ? SlotSet::of(member.slot) : present;
    const auto radix = static_cast<std::uint32_t>(2 + random.below(7));
    const Slot leader = Overlay(job.view, 0, radix).first_of(present).slot;
    EXPECT_EQ(job.neighbours(leader, present, radix).parent, nullptr);
    EXPECT_EQ(expect_tree_below(job, leader, present, radix), present);
  }
}

TEST(Overlay, OneRankOfEachMachineTalksToAFewOtherMachinesHoweverManyAreLost) {
  const Job job(2000, [](Slot slot) { return slot / 2; });
  for (const Slot lost : {0U, 1U, 60U, 990U}) {
    const SlotSet present = job.all - SlotSet{{0, lost}};
    for (Slot slot = lost; slot < 2000; slot += slot < lost + 20 ? 1 : 37) {
      const Overlay::Neighbours neighbours = job.neighbours(slot, present);
      std::set<Slot> machines{slot / 2};
      for (const auto& list : {neighbours.children, neighbours.ahead, neighbours.behind, neighbours.second_ahead}) {
        for (const Member* member : list) machines.insert(member->slot / 2);
      }
      EXPECT_LE(machines.size(), slot % 2 == 0 || slot == lost ? 31U : 1U) << slot;
    }
  }
}

TEST(Overlay, EveryMachineIsWatchedByANearbyAndADistantOne) {
  const Job job(4000, [](Slot slot) { return slot / 4; });
  const Overlay::Neighbours neighbours = job.neighbours(0, job.all);
  std::set<Slot> watched;
  for (const auto& list : {neighbours.ahead, neighbours.second_ahead}) {
    for (const Member* member : list) watched.insert(member->slot);
  }
  EXPECT_EQ(watched, (std::set<Slot>{1, 2, 3, 4, 7, 32, 35, 252, 255, 2000, 2003}));
}

TEST(Overlay, AMachineWhoseWatchersAreAllSilentIsWatchedByTheNextThatIsNot) {
  const Job job(4000, [](Slot slot) { return slot / 4; });
  const Overlay::Neighbours neighbours = job.neighbours(0, job.all - SlotSet{{4, 12}});
  const auto watches = [](const auto& list, Slot slot) { return std::ranges::count(list, slot, &Member::slot) == 1; };
  EXPECT_TRUE(watches(neighbours.ahead, 4) && watches(neighbours.ahead, 12) && watches(neighbours.second_ahead, 15));
}

}  // namespace
}  // namespace sennit::membership
