// Who is written off, among members whose reports arrive at once or never.
#include <gtest/gtest.h>

#include <deque>

#include "job/membership/membership.hpp"

namespace sennit::membership {
namespace {

using namespace std::chrono_literals;
using Standing = Membership::Standing;

constexpr Duration kDefaultTimeout = 8500ms, kStep = 100ms;

class SmallJob {
 public:
  /// The rank `late` is not told of the job's first view.
  explicit SmallJob(Slot slots, Slot per_machine = 1, Slot late = kNoSlot) {
    std::vector<Member> founders;
    for (Slot slot = 0; slot < slots; ++slot)
      founders.push_back({.slot = slot, .monitor = Address::ipv4(slot / per_machine, slot + 1), .incarnation = 1});
    for (const Member& member : founders) {
      processes_.emplace_back(member, kDefaultTimeout);
      if (member.slot != late) processes_.back().found(View::found(founders));
    }
    pass(kStep);
  }

  Membership& operator[](std::size_t process) { return processes_[process]; }
  /// Adds a candidate, which is the next process.
  void replace(Slot slot) {
    const auto port = static_cast<std::uint16_t>(processes_.size() + 1);
    processes_
        .emplace_back(Member{.slot = slot, .monitor = Address::ipv4(slot, port), .incarnation = 2}, kDefaultTimeout)
        .introduce_to({processes_[0].self()});
  }
  void accuse(std::size_t accuser, std::size_t accused) {
    processes_[accuser].contact_failed(processes_[accused].self(), Errc::peer_unreachable);
  }
  void pass(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += kStep) {
      for (std::size_t from = 0; from < processes_.size(); ++from) {
        if (!paused.contains(from)) speak(from);
      }
    }
  }
  /// The slots that the process knows to have been written off.
  std::vector<Slot> vacant_for(std::size_t process) {
    const Table<Slot>& vacant = processes_[process].view()->vacant;
    return {vacant.begin(), vacant.end()};
  }

  std::set<std::size_t> paused;
  std::function<bool(std::size_t from, std::size_t to)> is_cut = [](auto, auto) { return false; };

 private:
  void speak(std::size_t from) {
    Membership& sender = processes_[from];
    sender.run(now_);
    std::map<Member, bool> owed = sender.take_replies();
    for (const auto& [member, link] : sender.links()) {
      if (link.gets_news || link.votes != 0) owed.try_emplace(member, false);
    }
    for (const auto& [member, with_view] : owed) {
      const std::size_t to = member.monitor.port - 1;
      if (!paused.contains(to) && !is_cut(from, to)) processes_[to].take(sender.report_for(member, with_view));
    }
  }

  std::deque<Membership> processes_;
  Time now_{1h};
};

const std::vector<Slot> kNobody;

TEST(WriteOff, TakesTheWholeTimeoutHoweverStaleTheAccusationIs) {
  for (const Duration pause : {8s, 10s}) {
    SmallJob job(6);
    job.paused = {1, 4};
    job.accuse(3, 1);
    job.accuse(3, 4);
    job.pass(pause);
    job.paused = {};
    job.pass(20s);
    EXPECT_EQ(job.vacant_for(0), (pause < kDefaultTimeout ? kNobody : std::vector<Slot>{1, 4}));
  }
}

/// The last of three machines has these of its ranks paused. Rank 0 misses them, and says for how long their machine
/// has been silent. Returns whether anybody is written off after 7 s.
bool is_written_off_early(Slot per_machine, const std::set<std::size_t>& paused, const auto& machine_silence_after) {
  SmallJob job(3 * per_machine, per_machine);
  job.paused = paused;
  for (Duration waited = 1s; waited < 7s; waited += kStep) {
    for (const std::size_t process : paused) {
      job[0].contact_overdue(job[process].self());
      if (job[0].doubts_machine_of(job[process].self(), waited))
        job[0].machine_unheard(job[process].self(), machine_silence_after(waited));
    }
    job.pass(kStep);
  }
  const bool is_lost = !job.vacant_for(1).empty();
  EXPECT_EQ(job[1].revoked(), is_lost);
  return is_lost;
}

TEST(WriteOff, IsQuickerOnlyForAWholeMachineOfSeveralRanksThatAnswersNothing) {
  EXPECT_TRUE(is_written_off_early(3, {6, 7, 8}, std::identity()));
  EXPECT_FALSE(is_written_off_early(3, {6, 7, 8}, [](Duration) { return 1s; }));
  EXPECT_FALSE(is_written_off_early(3, {6, 7}, std::identity()));
  EXPECT_FALSE(is_written_off_early(1, {2}, std::identity()));
}

TEST(WriteOff, AStaleReportOfADarkMachineShortensNothing) {
  SmallJob job(6, 2);
  job.paused = {4, 5};
  Report stale = job[2].report_for(job[0].self(), false);
  stale.news.suspicions.raise({{4, 6}}, Suspicions::kDark);
  job[0].take(stale);
  job.pass(8s);
  EXPECT_EQ(job.vacant_for(0), kNobody);
  job.pass(2s);
  EXPECT_EQ(job.vacant_for(0), (std::vector<Slot>{4, 5}));
}

TEST(WriteOff, ALeaderThatCannotHearTheRefutationConvincesNobody) {
  SmallJob job(3);
  job.paused = {1};
  job.accuse(0, 1);
  job.pass(300ms);
  job.paused = {};
  job.is_cut = [](std::size_t, std::size_t to) { return to == 0; };
  job.pass(30s);
  job.is_cut = [](std::size_t, std::size_t) { return false; };
  job.pass(20s);
  EXPECT_EQ(job[0].view()->number, 1U);
  EXPECT_EQ(job.vacant_for(0), kNobody);
}

TEST(WriteOff, TimeWithoutAQuorumDoesNotCount) {
  SmallJob job(3);
  job.is_cut = [](std::size_t, std::size_t) { return true; };
  for (std::size_t process = 0; process < 3; ++process) {
    job.accuse(process, (process + 1) % 3);
    job.accuse(process, (process + 2) % 3);
  }
  job.pass(30s);
  job.is_cut = [](std::size_t from, std::size_t to) { return from == 2 || to == 2; };
  job.pass(8s);
  EXPECT_EQ(job.vacant_for(0), kNobody);
  job.pass(2s);
  EXPECT_EQ(job.vacant_for(0), std::vector<Slot>{2});
}

TEST(WriteOff, TheLowestOfTwoDecidesAloneButNotWhileItIsPausedItself) {
  SmallJob job(2);
  job.paused = {1};
  job.accuse(0, 1);
  job.pass(1s);
  job.paused = {0, 1};
  job.pass(30s);
  job.paused = {1};
  job.pass(6s);
  EXPECT_EQ(job.vacant_for(0), kNobody);
  job.pass(3s);
  EXPECT_EQ(job.vacant_for(0), std::vector<Slot>{1});
}

TEST(WriteOff, AnOverdueMemberThatRefutesCostsNoEpoch) {
  SmallJob job(4);
  job.paused = {0};
  job[1].contact_overdue(job[0].self());
  job.pass(5s);
  job.paused = {};
  job.pass(20s);
  EXPECT_FALSE(job[1].revoked());
  EXPECT_TRUE(job[1].news().suspicions.suspected().empty());
}

TEST(WriteOff, ANeighbourRefutesForAMemberOnlyWhileItHasFreshProof) {
  SmallJob job(4);
  job.paused = {3};
  for (int turn = 0; turn < 15; ++turn) {
    job[1].contact_overdue(job[3].self());
    job[2].contact_in_touch(job[3].self(), Time{1h}, Time{1h + 1s});
    job.pass(1s);
  }
  EXPECT_FALSE(job[0].revoked());
  job[1].contact_overdue(job[3].self());
  for (int turn = 0; turn < 10; ++turn) {
    job[2].contact_in_touch(job[3].self(), Time{1h}, Time{1h + 3s});
    job.pass(1s);
  }
  EXPECT_EQ(job.vacant_for(0), std::vector<Slot>{3});
}

TEST(WriteOff, ALateRefutationEndsNoEpochOnceTheWatcherIsInTouchAgain) {
  SmallJob job(4);
  job.paused = {3};
  job[1].contact_overdue(job[3].self());
  job.pass(1s);
  job[1].contact_in_touch(job[3].self(), Time{}, Time{1h});
  job.pass(20s);
  EXPECT_FALSE(job[0].revoked());
  job.pass(6s);
  EXPECT_EQ(job.vacant_for(0), std::vector<Slot>{3});
}

TEST(WriteOff, AFalseAlarmMakesEveryMemberMorePatientForAWhile) {
  SmallJob job(4);
  const Duration usual = job[3].patience();
  job.paused = {0};
  job[1].contact_overdue(job[0].self());
  job.pass(1s);
  EXPECT_EQ(job[3].patience(), usual);
  job.paused = {};
  job.pass(1s);
  EXPECT_EQ(job[3].patience(), 2 * usual);
  job.pass(70s);
  EXPECT_EQ(job[3].patience(), usual);
}

TEST(WriteOff, IsNotHeldUpThoughSomebodyIsAlwaysOverdue) {
  for (const Errc reason : {Errc::peer_exited, Errc::peer_unreachable}) {
    SmallJob job(9);
    job.paused = {8};
    for (std::size_t turn = 0; turn < 12; ++turn) {
      job.paused.insert(turn % 3);  // The leader has its turns too.
      job[5].contact_overdue(job[turn % 3].self());
      if (turn == 0) job[5].contact_failed(job[8].self(), reason);
      job.pass(1s);
      job.paused.erase((turn + 2) % 3);
      job.pass(1s);
    }
    EXPECT_EQ(job.vacant_for(5), std::vector<Slot>{8}) << name(reason);
  }
}

TEST(WriteOff, ARankThatStillAwaitsTheAddressTableCanRefute) {
  SmallJob job(3, 1, 2);
  job[0].contact_overdue(job[2].self());
  job.pass(20s);
  EXPECT_FALSE(job[0].revoked());
}

TEST(WriteOff, AMinorityBehindAFirewallWaitsAndTakesNoMajorityWithIt) {
  for (const Duration wall : {1s, 60s}) {
    SmallJob job(5);
    job.is_cut = [](std::size_t from, std::size_t to) { return (from < 3) != (to < 3); };
    for (std::size_t other = 0; other < 3; ++other) job[3].contact_failed(job[other].self(), Errc::peer_unreachable, 0);
    job.accuse(0, 3);
    job.accuse(0, 4);
    job.pass(wall);
    EXPECT_EQ(job[3].standing(), Standing::member);
    EXPECT_EQ(job[3].view()->number, 0U);
    job.is_cut = [](std::size_t, std::size_t) { return false; };
    job.pass(20s);
    for (std::size_t process = 0; process < 5; ++process)
      EXPECT_EQ(job[process].standing(), process < 3 || wall == 1s ? Standing::member : Standing::written_off)
          << process;
    EXPECT_EQ(job.vacant_for(0), (wall == 1s ? kNobody : std::vector<Slot>{3, 4}));
  }
}

TEST(WriteOff, AMinorityKeepsAskingForLastWordsAndGoesOnWhenTheyCome) {
  SmallJob job(2);
  job.paused = {0};
  job[1].contact_failed(job[0].self(), Errc::peer_unreachable, 0);
  job.pass(600s);
  ASSERT_TRUE(job[1].links().contains(job[0].self()));
  EXPECT_EQ(job.vacant_for(1), kNobody);
  job[1].contact_failed(job[0].self(), Errc::peer_exited, job[0].last_words());
  job.pass(1s);
  EXPECT_EQ(job.vacant_for(1), std::vector<Slot>{0});
}

TEST(Replacement, OneWhoseSponsorIsOverdueIsReadyWhenThatIsWrittenOff) {
  SmallJob job(3);
  job.replace(0);
  job.pass(1s);
  ASSERT_TRUE(job[3].links().contains(job[0].self()));
  job.paused = {0};
  job[3].contact_overdue(job[0].self());
  job.accuse(1, 0);
  job.pass(10s);
  for (const std::size_t process : {1, 2}) job[process].set_wish(Wish::replace_all, 0);
  EXPECT_FALSE(job[3].links().contains(job[0].self()));
  job[3].set_wish(Wish::replace_all, 0);
  job.pass(1s);
  EXPECT_EQ(job[3].standing(), Standing::member);
}

TEST(Replacement, OneThatIsAdmittedTwiceIsReportedAsLostAndAsNew) {
  SmallJob job(3);
  job.paused = {2};
  job[0].contact_failed(job[2].self(), Errc::peer_exited);
  job.replace(2);
  const auto wish = [&](std::initializer_list<std::size_t> processes, std::uint32_t epoch) {
    job.pass(5s);
    for (const std::size_t process : processes) job[process].set_wish(Wish::replace_all, epoch);
    job.pass(1s);
  };
  wish({3}, 0);
  job.paused = {2, 3};
  wish({0, 1}, 0);
  const View first = *job[0].last_running_view();
  job.accuse(0, 3);
  job.pass(10s);
  job.paused = {2};
  wish({0, 1, 3}, 1);

  const View second = *job[0].last_running_view();
  ASSERT_EQ(second.epoch, 2U);
  ASSERT_EQ(second.members, first.members);
  EXPECT_EQ(second.ranks_lost_since(first), std::vector{2});
  EXPECT_EQ(second.ranks_admitted(), std::vector{2});
}

class FinishingJob : public testing::Test {
 protected:
  /// The second machine, of ranks 4 to 7, hears nothing more once the leader has decided.
  FinishingJob() {
    for (std::size_t process = 0; process < 8; ++process) job_[process].set_wish(Wish::finish, 0);
    job_.is_cut = [this](std::size_t, std::size_t to) { return to >= 4 && job_[0].finished(); };
    job_.pass(5s);
  }

  SmallJob job_{8, 4};
};

TEST_F(FinishingJob, OneExitAfterTheEndProvesTheEnd) {
  ASSERT_FALSE(job_[5].finished());
  job_[5].contact_failed(job_[1].self(), Errc::peer_exited, job_[1].last_words());
  EXPECT_TRUE(job_[5].finished());
}

TEST_F(FinishingJob, TheEndGetsRoundAHeadAndItsSecondThatDiedBeforeTheyHeardOfIt) {
  job_.paused = {4, 7};
  job_.is_cut = [](std::size_t from, std::size_t) { return from >= 4; };
  for (const std::size_t dead : job_.paused)
    job_[0].contact_failed(job_[dead].self(), Errc::peer_exited, job_[dead].last_words());
  job_.pass(1s);
  EXPECT_TRUE(job_[5].finished() && job_[6].finished());
}

TEST(LeavingJob, AllLearnHowItHasEndedAlsoFromLastWordsAlone) {
  for (const Ending ending : {Ending::suspended, Ending::unsaved}) {
    SmallJob job(8, 4);
    job[6].dismiss(job[6].view()->slots(), 0, ending == Ending::unsaved);
    job.is_cut = [&](std::size_t, std::size_t to) { return to >= 4 && job[0].finished(); };
    job.pass(5s);
    ASSERT_FALSE(job[5].finished());
    job[5].contact_failed(job[1].self(), Errc::peer_exited, job[1].last_words());
    for (const std::size_t process : {0, 3, 5}) {
      EXPECT_TRUE(job[process].finished());
      EXPECT_EQ(job[process].view()->ending, ending);
    }
  }
}

TEST(Change, OneThatCannotFollowTheViewIsIgnored) {
  SmallJob job(3);
  Report report = job[0].report_for(job[1].self(), false);
  ++report.news.view_number;
  for (const Change& change : {Change{.phase = Phase::running}, Change{.admitted = {job[2].self()}}}) {
    report.last_change = change;
    job[1].take(report);
    EXPECT_EQ(job[1].view()->number, 0U);
  }
}

}  // namespace
}  // namespace sennit::membership
