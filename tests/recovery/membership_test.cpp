#include "recovery/membership.hpp"

#include <gtest/gtest.h>

namespace sennit::recovery {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPeerTimeout = 8500ms;
constexpr std::chrono::seconds kWait = 100s;

Member member_in(Slot slot) { return {.slot = slot, .monitor = {.port = static_cast<std::uint16_t>(slot + 1)}}; }

View halted_view(Slot members, Slot vacancies) {
  View view{.job = 1, .number = 1, .phase = Phase::halted};
  for (Slot slot = 0; slot < members; ++slot) view.members.push_back(member_in(slot));
  for (Slot slot = members; slot < members + vacancies; ++slot) view.vacant.push_back(slot);
  return view;
}

/// How often a process sends the leader its vote while it waits and nothing happens.
std::uint64_t repeats_of(Membership& membership) {
  const std::uint64_t before = membership.vote_version();
  for (Duration waited = 100ms; waited <= kWait; waited += 100ms) membership.run(Time{} + waited);
  return membership.vote_version() - before;
}

TEST(Membership, WaitingMembersOfALargeJobDoNotFloodTheLeader) {
  for (const Slot members : {8U, 1000U, 8000U}) {
    Membership membership(member_in(1), kPeerTimeout);
    membership.found(halted_view(members, 1));
    const std::uint64_t repeats = repeats_of(membership);
    EXPECT_GT(repeats, 1U) << members;
    EXPECT_LT(repeats * members / kWait.count(), 400U) << members;
  }
}

TEST(Membership, ManyWaitingReplacementsDoNotFloodTheLeader) {
  for (const Slot vacancies : {1U, 64U, 250U}) {
    Membership membership(member_in(1000), kPeerTimeout);
    membership.found(halted_view(1000, vacancies));
    ASSERT_EQ(membership.standing(), Membership::Standing::candidate);
    const std::uint64_t repeats = repeats_of(membership);
    EXPECT_GT(repeats, 1U) << vacancies;
    EXPECT_LT(repeats * vacancies / kWait.count(), 100U) << vacancies;
  }
}

}  // namespace
}  // namespace sennit::recovery
