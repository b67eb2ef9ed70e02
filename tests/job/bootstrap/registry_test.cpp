#include "job/bootstrap/registry.hpp"

#include <gmock/gmock.h>

#include "job/bootstrap/rank_addresses.hpp"

namespace sennit::bootstrap {
namespace {

using enum Request::Kind;
using Reason = Notice::Reason;
using testing::HasSubstr;
using testing::IsEmpty;

class RegistryTest : public testing::Test {
 protected:
  static constexpr Rank kSize = 8;
  static constexpr JobName kName = 2, kOtherName = 3;

  /// An arrival that names no address for notices, or a request from a member of the job.
  std::vector<Registry::Reply> ask(Request::Kind kind, Rank rank, std::uint32_t epoch = 0) {
    const bool from_member = kind != arrive && kind != repeat && kind != give_up;
    return registry.handle({kind, epoch, {member(rank)}, from_member ? job : 0, kName}, time);
  }
  /// Why the member is told to wait.
  Reason notice_for(const Member& member, const JobName& name = kName, JobId last_job = 0) {
    const auto replies = registry.handle({arrive, 0, {member}, last_job, name, member.rank_address.joining()}, time);
    return std::get<Notice>(replies.at(replies.size() - 1).answer).reason;
  }
  std::optional<JobId> referred_to(const JobName& name, JobId last_job = 0) {
    const auto replies = registry.handle({inquire, 0, {member(1)}, last_job, name});
    return replies.empty() ? std::nullopt : std::optional(std::get<Rejoined>(replies[0].answer).job);
  }
  Member member(Rank rank) const { return {rank, kSize, rank_addresses[rank]}; }
  Member successor(Rank rank) const {
    Member next = member(rank);
    ++next.rank_address.incarnation;
    next.rank_address.joining_port += 100;
    return next;
  }
  Answer table(std::uint32_t epoch, bool pass_on, const std::vector<RankAddress>& all) const {
    return AddressTable{epoch, pass_on, all, job};
  }
  void start() {
    job = job_of(rank_addresses);
    for (Rank rank = 0; rank < kSize; ++rank) ask(arrive, rank);
  }

  std::vector<RankAddress> rank_addresses = test::rank_addresses(kSize, 4);
  JobId job = job_of(rank_addresses);
  Time time{};
  Registry registry{kSize, kName};
};

TEST_F(RegistryTest, NamesTheOtherAdaptersOfEachMachineOnceAndOfARankThatHasMoved) {
  const Ip first = rank_addresses[0].address.ip, second = Address::ipv4(0x0b000001, 0).ip;
  for (Rank rank = 0; rank < 4; ++rank)
    registry.handle({.members = {member(rank)}, .name = kName, .adapters = {first, second}});
  for (const Rank rank : {4, 5, 6}) ask(arrive, rank);
  EXPECT_EQ(std::get<AddressTable>(ask(arrive, 7).at(0).answer).adapters, (MachineAdapters{{first, {second}}}));

  Member moved = successor(5);
  const Ip new_first = Address::ipv4(0x0a000009, 0).ip, new_second = Address::ipv4(0x0b000009, 0).ip;
  moved.rank_address.address.ip = new_first;
  registry.handle({.kind = rejoin, .members = {moved}, .job = job, .name = kName, .adapters = {new_first, new_second}});
  EXPECT_EQ(std::get<Rejoined>(ask(refresh, 0).at(0).answer).adapters, (MachineAdapters{{new_first, {new_second}}}));
}

TEST_F(RegistryTest, SendsOneAddressTableWhenTheLastRankArrives) {
  for (const Rank rank : {7, 6, 6, 5, 4, 3, 2, 0}) EXPECT_THAT(ask(arrive, rank), IsEmpty());
  const auto replies = ask(arrive, 1);
  ASSERT_EQ(replies.size(), 1U);
  EXPECT_EQ(replies[0].to, rank_addresses[0].joining());
  EXPECT_EQ(replies[0].answer, table(0, true, rank_addresses));
  EXPECT_THAT(ask(arrive, 1), IsEmpty());
  EXPECT_THAT(registry.abandon(), IsEmpty());
}

TEST_F(RegistryTest, SendsNoTableToTheReplacementsOfASurvivingJob) {
  for (RankAddress& each : rank_addresses) each.monitor_port = 5;
  start();
  ask(announce, 0);
  EXPECT_THAT(ask(arrive, 1), IsEmpty());
  EXPECT_THAT(registry.handle({arrive, 0, {successor(1)}, 0, kName}), IsEmpty());
  EXPECT_EQ(notice_for(successor(1)), Reason::running);
}

TEST_F(RegistryTest, AnswersRecentInquiriesOnceWhenTheJobThatTheySeekIsAnnounced) {
  const auto inquiry = [&](Rank rank, JobId sought, std::uint32_t first_view) {
    const Address asker = rank_addresses[rank].joining();
    EXPECT_THAT(registry.handle({inquire, first_view, {member(rank)}, sought, kName, asker}, time), IsEmpty());
  };
  inquiry(1, 0, 0);
  time += 3 * kRepeatPeriod;
  inquiry(2, 0, 0);
  inquiry(3, job, 0);
  inquiry(4, job + 1, 0);
  inquiry(5, 0, 1);
  const auto replies = ask(announce, 0);
  ASSERT_EQ(replies.size(), 2U);
  EXPECT_EQ(replies[0].to, rank_addresses[2].joining());
  EXPECT_EQ(replies[1].to, rank_addresses[3].joining());
  EXPECT_EQ(std::get<Rejoined>(replies[0].answer).members, std::vector{member(0)});
  EXPECT_THAT(ask(announce, 0, 1), IsEmpty());
}

TEST_F(RegistryTest, TellsEveryWaitingRankWhichRanksAreMissing) {
  for (const Rank rank : {0, 2, 6}) ask(arrive, rank);
  const auto replies = ask(give_up, 2);
  ASSERT_EQ(replies.size(), 3U);
  for (const auto& reply : replies) {
    EXPECT_THAT(std::get<Refusal>(reply.answer).text, HasSubstr("ranks 1, 3-5, 7 never arrived (3 of 8 did)"));
  }
}

TEST_F(RegistryTest, RefusesARankOfAnotherSizeOfJob) {
  const auto replies = registry.handle({arrive, 0, {{9, 10, rank_addresses[1]}}, 0, kName});
  EXPECT_THAT(std::get<Refusal>(replies.at(0).answer).text, HasSubstr("job of 8 ranks"));
}

TEST_F(RegistryTest, ARankThatTheTreeMissedGetsTheAddressTableOnAsking) {
  start();
  EXPECT_EQ(ask(give_up, 5).at(0).answer, table(0, false, rank_addresses));
}

TEST_F(RegistryTest, ARestartedRankIsShownItsOldAddressAndItsNewOneCountsOnceItRejoins) {
  start();
  const auto before = rank_addresses;
  rank_addresses[3].control_port = 99;
  EXPECT_EQ(ask(arrive, 3).at(0).answer, table(0, false, before));
  EXPECT_EQ(ask(refresh, 0).at(0).answer, Answer(Rejoined{0, {}, job}));
  EXPECT_EQ(ask(rejoin, 3).at(0).answer, table(1, false, rank_addresses));
  EXPECT_THAT(ask(rejoin, 3), IsEmpty());
  EXPECT_EQ(ask(refresh, 0).at(0).answer, Answer(Rejoined{1, {{3, kSize, rank_addresses[3]}}, job}));
  EXPECT_EQ(ask(refresh, 0, 1).at(0).answer, Answer(Rejoined{1, {}, job}));
}

TEST_F(RegistryTest, EveryLifeThatWasReplacedIsNamedToNewcomersAndByRefreshUpToABound) {
  start();
  Member life = successor(3);
  std::vector<std::uint64_t> replaced{rank_addresses[3].incarnation};
  for (std::uint32_t epoch = 0; epoch < most_replaced(kSize) + 2; ++epoch) {
    const Answer answer = registry.handle({rejoin, epoch, {life}, job, kName}).at(0).answer;
    ASSERT_EQ(std::get<AddressTable>(answer).replaced, replaced);
    const Answer refreshed =
        registry.handle({refresh, epoch + 1 - std::uint32_t(replaced.size()), {}, job, kName}).at(0).answer;
    ASSERT_EQ(std::get<Rejoined>(refreshed).replaced, replaced);
    const auto oldest = std::get<Rejoined>(ask(refresh, 0).at(0).answer).replaced;
    ASSERT_EQ(oldest.size(), replaced.size());
    ASSERT_EQ(oldest.front(), rank_addresses[3].incarnation);
    for (const Answer& each : {answer, refreshed}) {
      ASSERT_LE(encode(each).size(), max_answer_bytes(kSize));
      ASSERT_EQ(decode_answer(encode(each)), each);
    }
    if (replaced.size() == most_replaced(kSize)) replaced.erase(replaced.begin());
    replaced.push_back(life.rank_address.incarnation++);
  }
}

TEST_F(RegistryTest, ARankThatRepeatsItsRequestGetsATableThatIsOverdueAndPassesItOn) {
  start();
  EXPECT_THAT(ask(repeat, 4), IsEmpty());
  time += kRepeatPeriod;
  const auto replies = registry.handle({repeat, 0, {member(4), member(5)}}, time);
  ASSERT_EQ(replies.size(), 1U);
  EXPECT_EQ(replies[0].to, rank_addresses[4].joining());
  EXPECT_EQ(replies[0].answer, table(0, true, rank_addresses));
}

TEST(LargeRegistry, LeavesALongTableToTheTreeForLonger) {
  constexpr Rank kRanks = 65536;
  const auto member = [](Rank rank) {
    return Member{rank, kRanks, {.address = Address::ipv4(rank + 1, 1), .joining_port = 2, .incarnation = rank + 1}};
  };
  Registry registry(kRanks, 0);
  for (Rank rank = 0; rank < kRanks; ++rank) registry.handle({arrive, 0, {member(rank)}});
  EXPECT_THAT(registry.handle({repeat, 0, {member(9)}}, Time{} + std::chrono::seconds(10)), IsEmpty());
  const auto replies = registry.handle({repeat, 0, {member(9)}}, Time{} + std::chrono::seconds(20));
  EXPECT_EQ(std::get<AddressTable>(replies.at(0).answer).rank_addresses.size(), kRanks);
}

TEST_F(RegistryTest, ARepeatedRequestDisplacesNoLaterProcess) {
  ask(arrive, 1);
  registry.handle({arrive, 0, {successor(1)}, 0, kName});
  EXPECT_EQ(ask(repeat, 1).at(0).to, rank_addresses[1].joining());
  rank_addresses[1] = successor(1).rank_address;
  start();
  const Member second = successor(1);
  Member third = second;
  ++third.rank_address.incarnation;
  registry.handle({rejoin, 0, {second}, job, kName});
  registry.handle({rejoin, 1, {third}, job, kName});
  EXPECT_TRUE(std::holds_alternative<Refusal>(registry.handle({rejoin, 0, {second}, job, kName}).at(0).answer));
}

TEST_F(RegistryTest, ARankOfTheNextJobWaitsAndIsNotTakenForARestart) {
  start();
  EXPECT_EQ(notice_for(successor(1), kOtherName), Reason::other_job);
  EXPECT_EQ(notice_for(successor(1), kName, job + 2), Reason::other_job);
  EXPECT_EQ(notice_for({9, 10, successor(1).rank_address}), Reason::other_job);
  ask(ended, 1);
  EXPECT_EQ(notice_for(successor(1)), Reason::other_job);
}

TEST_F(RegistryTest, TheEndOfAnEarlierJobsRankIsIgnored) {
  ask(arrive, 0);
  ask(ended, 1);
  time += Registry::kTimeToRelaunch;
  EXPECT_THAT(ask(repeat, 0), IsEmpty());
}

TEST_F(RegistryTest, TheEndOfARankOfAnotherNameIsIgnored) {
  ask(arrive, 0);
  registry.handle({ended, 0, {member(1)}, 0, kOtherName}, time);
  time += Registry::kTimeToRelaunch;
  EXPECT_THAT(ask(repeat, 0), IsEmpty());
}

TEST_F(RegistryTest, NobodyWaitsLongForARankThatHasEndedWithoutArriving) {
  ask(arrive, 0);
  registry.handle({ended, 0, {member(1)}, 0, kName}, time);
  EXPECT_THAT(ask(repeat, 0), IsEmpty());
  time += Registry::kTimeToRelaunch;
  EXPECT_THAT(std::get<Refusal>(ask(repeat, 0).at(0).answer).text, HasSubstr("ranks 1-7 never arrived"));
}

TEST_F(RegistryTest, ARestartedServerRefusesARefreshAndDoesNotAdmitItsAsker) {
  EXPECT_EQ(std::get<Refusal>(ask(refresh, 1).at(0).answer).code, Errc::peer_restarted);
  EXPECT_FALSE(registry.waiting());
}

TEST_F(RegistryTest, RefersToOneJobOnlyAndOnlyThoseWhoAskForIt) {
  registry.handle({announce, 9, {member(0)}, job + 2, kOtherName});
  EXPECT_EQ(referred_to({}), std::nullopt);
  ask(announce, 0, 1);
  registry.handle({announce, 9, {member(0)}, job + 2, kName});
  EXPECT_EQ(referred_to(kName), job);
  EXPECT_EQ(referred_to(kName, job), job);
  EXPECT_EQ(referred_to(kOtherName, job), std::nullopt);
  EXPECT_EQ(referred_to(kOtherName), std::nullopt);
  EXPECT_EQ(referred_to(kName, job + 2), std::nullopt);
}

TEST_F(RegistryTest, RefersToTheFoundersOfASurvivingJobThatHasNotAnnouncedItself) {
  for (RankAddress& each : rank_addresses) each.monitor_port = 5;
  start();
  EXPECT_EQ(referred_to(kName), job);
}

TEST_F(RegistryTest, AdmitsOnlyItsOwnNameAlsoForARankThatHasEndedWithoutArriving) {
  registry.handle({ended, 0, {member(1)}, 0, kName}, time);
  for (const Rank rank : {1, 2}) {
    for (const JobName name : {kOtherName, JobName{}}) EXPECT_EQ(notice_for(member(rank), name), Reason::other_job);
    EXPECT_EQ(notice_for(member(rank)), Reason::admitted);
  }
}

TEST_F(RegistryTest, IgnoresAnAnnouncementWithRanksThatTheJobHasNot) {
  registry.handle({announce, 1, {{kSize, kSize, rank_addresses[0]}}, job, kName});
  EXPECT_EQ(referred_to(kName), std::nullopt);
}

}  // namespace
}  // namespace sennit::bootstrap
