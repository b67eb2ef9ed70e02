#include "job/membership/membership.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "support/memory.hpp"

namespace sennit::membership {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPeerTimeout = 8500ms;
constexpr std::chrono::seconds kWait = 100s;
constexpr Slot kPerMachine = 8;
constexpr Time kStart{1h};

Member member_in(Slot slot) {
  return {.slot = slot, .monitor = Address::ipv4(slot / kPerMachine, static_cast<std::uint16_t>(slot + 1))};
}

View view_of(Slot members, Slot vacancies = 0) {
  View view{.job = 1, .number = 1, .phase = vacancies == 0 ? Phase::running : Phase::halted};
  std::vector<Member> present(members);
  for (Slot slot = 0; slot < members; ++slot) present[slot] = member_in(slot);
  std::vector<Slot> vacant(vacancies);
  std::iota(vacant.begin(), vacant.end(), members);
  view.members = present;
  view.vacant = vacant;
  return view;
}

/// Counts, by machine, the reports that a process sends to other machines while it waits and nothing happens.
void count_repeats(Membership& membership, std::map<Slot, std::uint64_t>& repeats) {
  for (Time now = kStart; now < kStart + kWait;) {
    now = membership.run(now);
    for (const auto& [member, with_view] : membership.take_replies()) {
      if (!member.shares_machine(membership.self())) ++repeats[member.slot / kPerMachine];
    }
  }
}

std::uint64_t most_in_a_second(const std::map<Slot, std::uint64_t>& repeats) {
  return std::ranges::max(repeats | std::views::values) / kWait.count();
}

TEST(Membership, WaitingMembersOfALargeJobFloodNoMachine) {
  for (const Slot members : {16U, 1000U, 8000U}) {
    std::map<Slot, std::uint64_t> repeats;
    // The leader's machine, and every member that may speak for another.
    for (Slot slot = 0; slot < members; slot += slot < 2 * kPerMachine ? 1 : kPerMachine) {
      Membership membership(member_in(slot), kPeerTimeout);
      membership.found(view_of(members));
      membership.revoke();
      count_repeats(membership, repeats);
    }
    EXPECT_GT(repeats[0], 1U) << members;
    EXPECT_LT(most_in_a_second(repeats), 10U) << members;
  }
}

TEST(Membership, ManyWaitingReplacementsFloodNoMachine) {
  for (const Slot vacancies : {1U, 64U, 250U}) {
    std::map<Slot, std::uint64_t> repeats;
    for (Slot slot = 1000; slot < 1000 + vacancies; ++slot) {
      Membership membership(member_in(slot), kPeerTimeout);
      membership.introduce_to({member_in(0)});
      Report answer{.sender = member_in(0), .receiver = member_in(slot), .is_member = true};
      answer.view = view_of(1000, vacancies);
      answer.news.job = answer.news.view_number = 1;
      membership.take(answer);
      ASSERT_EQ(membership.standing(), Membership::Standing::candidate);
      count_repeats(membership, repeats);
    }
    EXPECT_GT(repeats[0], vacancies);
    EXPECT_LT(most_in_a_second(repeats), 100U) << vacancies;
  }
}

TEST(Membership, NewsOfASpareTakesOnlyTheTreeWithinAMachine) {
  Membership membership(member_in(1), kPeerTimeout);
  membership.found(view_of(16));
  membership.run(kStart);
  const Member parent = member_in(0), ring_neighbour = member_in(2);
  const std::uint64_t for_parent = membership.news_for(parent), for_ring = membership.news_for(ring_neighbour);
  Report report{.sender = parent, .receiver = member_in(1), .is_member = true, .news = membership.news()};
  report.news.spares = SlotSet::of(16);
  membership.take(report);
  membership.run(kStart);
  EXPECT_NE(membership.news_for(parent), for_parent);
  EXPECT_EQ(membership.news_for(ring_neighbour), for_ring);
}

TEST(Membership, KeepsNothingOfCandidatesThatHaveComeAndGone) {
  for (const bool to_parent : {false, true}) {
    Membership membership(member_in(0), kPeerTimeout);
    membership.found(view_of(16));
    Report report{.sender = member_in(1), .receiver = member_in(0), .to_parent = to_parent};
    report.news = membership.news();
    std::ranges::copy(view_of(16).members, std::back_inserter(report.candidates));
    const std::ptrdiff_t before = test::heap_bytes();
    for (report.sender.incarnation = 1; report.sender.incarnation < 10'000; ++report.sender.incarnation) {
      membership.take(report);
      membership.take_replies();
      if (to_parent) membership.contact_failed(report.sender, Errc::peer_unreachable);
    }
    EXPECT_LT(test::heap_bytes() - before, 100'000);
  }
}

TEST(Membership, AReplacementTakesNeitherSilenceNorALostRouteForTheDeathOfItsJob) {
  Membership membership(member_in(20), kPeerTimeout);
  membership.introduce_to({member_in(0), member_in(8)});
  membership.contact_failed(member_in(0), Errc::peer_exited);
  membership.contact_failed(member_in(8), Errc::peer_unreachable);
  membership.contact_failed(member_in(8), Errc::no_route);
  EXPECT_FALSE(membership.introducers_have_exited());
  membership.contact_failed(member_in(8), Errc::peer_unreachable, 0);  // Its machine says that the port is closed.
  EXPECT_TRUE(membership.introducers_have_exited());
  membership.introduce_to({member_in(0), member_in(9)});
  EXPECT_FALSE(membership.introducers_have_exited());
}

// It may have been admitted and lost again without hearing of either.
TEST(Membership, ACandidateIsTakenAgainOnlyIfTheJobHasNotRunWithoutIt) {
  const Member first = member_in(2), second{.slot = 2, .incarnation = 9};
  const auto standing_in = [&](const View& view) {
    Membership membership(first, kPeerTimeout);
    membership.introduce_to({member_in(0)});
    membership.take({.sender = member_in(0),
                     .receiver = first,
                     .is_member = true,
                     .news = {.job = 1, .view_number = view.number},
                     .view = view});
    return membership.standing();
  };
  View view = view_of(3);
  view.apply({.lost = {2}});
  EXPECT_EQ(standing_in(view), Membership::Standing::candidate);
  view.apply({.phase = Phase::running, .admitted = {first}});
  EXPECT_TRUE(view.former.empty());
  view.apply({.lost = {2}});
  view.apply({.phase = Phase::running, .admitted = {second}});
  view.apply({.lost = {2}});
  EXPECT_EQ(standing_in(view), Membership::Standing::not_needed);
  EXPECT_FALSE(view.has_replaced(second));
}

TEST(Membership, TheViewCrossesTheNetworkOnceForAMachineOfReplacements) {
  Membership sponsor(member_in(0), kPeerTimeout);
  sponsor.found(view_of(16, kPerMachine));
  std::map<Slot, Membership> candidates;
  for (Slot slot = 16; slot < 16 + kPerMachine; ++slot) {
    candidates.try_emplace(slot, member_in(slot), kPeerTimeout).first->second.introduce_to({member_in(0)});
  }
  int views_sent = 0;
  std::set<Slot> has_asked;
  const auto step = [&](Membership& from) {
    from.run(kStart);
    std::map<Member, bool> owed = from.take_replies();
    if (&from != &sponsor && !from.links().empty() && has_asked.insert(from.self().slot).second) owed[member_in(0)];
    for (const auto& [to, with_view] : owed) {
      views_sent += &from == &sponsor && with_view ? 1 : 0;
      if (to.slot == 0 || to.slot >= 16)
        (to.slot == 0 ? sponsor : candidates.at(to.slot)).take(from.report_for(to, with_view));
    }
  };
  for (int round = 0; round < 5; ++round) {
    for (auto& [slot, candidate] : candidates) step(candidate);
    step(sponsor);
  }
  EXPECT_EQ(views_sent, 1);
  for (const auto& [slot, candidate] : candidates) EXPECT_NE(candidate.view(), nullptr) << slot;
}

class WatchedMachine : public testing::Test {
 protected:
  WatchedMachine() {
    watcher_.found(view_of(10 * kPerMachine));
    watcher_.run(kStart);
  }
  void fails(Slot slot, Errc reason) {
    watcher_.contact_failed(member_in(slot), reason);
    watcher_.run(kStart);
  }
  SlotSet suspected() const { return watcher_.news().suspicions.suspected(); }

  Membership watcher_{member_in(0), kPeerTimeout};
};

TEST_F(WatchedMachine, AllItsRanksAreSuspectedOnlyOnceASecondOneFallsSilent) {
  fails(8, Errc::peer_unreachable);
  EXPECT_EQ(suspected(), SlotSet::of(8));
  fails(15, Errc::peer_unreachable);
  EXPECT_EQ(suspected(), (SlotSet{{8, 16}}));
  EXPECT_EQ(watcher_.take_replies().size(), 6U) << "the others must be able to refute";
}

TEST_F(WatchedMachine, ItsRanksAreNotAccusedAgainForOneThatIsStillHung) {
  fails(8, Errc::peer_unreachable);
  fails(15, Errc::peer_unreachable);
  EXPECT_TRUE(watcher_.links()[member_in(9)].gets_news) << "its new head must hear that it is suspected";
  Report refutation = watcher_.report_for(member_in(0), false);
  refutation.sender = member_in(9);
  for (Slot slot = 9; slot < 15; ++slot) refutation.news.suspicions.refute(slot);
  watcher_.take(refutation);
  fails(8, Errc::peer_unreachable);
  EXPECT_EQ(suspected().size(), 2U);
}

TEST_F(WatchedMachine, WhenTwoOfItsRanksExitTheOthersAreQueriedButNotSuspected) {
  fails(8, Errc::peer_exited);
  EXPECT_TRUE(watcher_.take_replies().empty());
  fails(15, Errc::peer_exited);
  EXPECT_EQ(suspected().size(), 2U);
  EXPECT_EQ(watcher_.take_replies().size(), 6U);
}

}  // namespace
}  // namespace sennit::membership
