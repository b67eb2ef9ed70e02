// `sennit top`'s view, and the desks that answer it, without sockets or a clock.
#include "top/job_view.hpp"

#include <gmock/gmock.h>

#include <memory>
#include <set>

#include "observe/survey_desk.hpp"
#include "top/formats.hpp"

namespace sennit::tool {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using wire::RankSample;
using wire::Survey;

const Address kTop = Address::ipv4(0x0a000000, 1), kSecondTop = Address::ipv4(0x0a000001, 1);
const Secret kKey = Secret::from_text("key");

class Watched {
 public:
  Watched(int machines, int each) : machines_(machines), each_(each), boards_(machines) {}

  Address address_of(int rank) const { return Address::ipv4(0x0a000000 + rank / each_, 100 + rank % each_); }

  void run(int rounds) {
    for (int round = 0; round < rounds; ++round) {
      now_ += 250ms;
      for (const auto& [survey, to] : view.next_round(now_)) ++questions, deliver(survey, to);
      if (!second_view) continue;
      for (const auto& [survey, to] : second_view->next_round(now_)) deliver(survey, to);
    }
  }

  JobView view{kTop, Address::ipv4(0x0a000000, 100)};
  std::optional<JobView> second_view;
  std::function<RankSample(int rank)> behaviour = [](int) { return RankSample{}; };
  std::set<int> stopped;
  std::set<int> cut_off;  ///< The machines that only ranks can reach.
  int successor = -1;     ///< It has taken the number of the rank before it.
  int questions = 0;

 private:
  void for_each(const std::function<void(const Address&)>& visit) const {
    for (int rank = 0; rank < machines_ * each_; ++rank) visit(address_of(rank));
  }

  void deliver(const Survey& sent, const Address& to) {
    const Survey survey = wire::verify_survey(wire::sign(sent, to, kKey), to, kKey).value();
    if (to == kTop || to == kSecondTop) {
      for (const auto& question : (to == kTop ? view : second_view.value()).take(survey))
        deliver(question.survey, question.to);
      return;
    }
    const int machine = to.ip[14] * 256 + to.ip[15], rank = machine * each_ + to.port - 100;
    const bool is_direct_question = survey.hop == Survey::Hop::direct && survey.purpose != Survey::Purpose::call;
    if (stopped.contains(rank) || (is_direct_question && cut_off.contains(machine))) return;
    const auto sample = [&] {
      RankSample own = behaviour(rank);
      own.rank = rank == successor ? rank - 1 : rank, own.bytes_sent = now_.time_since_epoch() / 1us;
      return own;
    };
    observe::SurveyDesk(boards_[machine], to, std::bind_front(&Watched::for_each, this), ++seed_)
        .take(survey, sample, std::bind_front(&Watched::deliver, this), now_);
  }

  const int machines_, each_;
  std::vector<observe::SampleBoard> boards_;
  Time now_{1h};
  std::uint64_t seed_ = 0;
};

TEST(Top, FindsEveryRankFromOneAndAsksEachMachineOnceInARound) {
  for (const auto& [machines, each] : {std::pair(1, 1), {60, 1}, {5, 192}}) {
    Watched job(machines, each);
    job.run(16);
    ASSERT_EQ(job.view.ranks().size(), machines * each);
    for (const MachineRow& row : job.view.machines()) EXPECT_DOUBLE_EQ(row.sent_per_second, each * 1e6);
    job.questions = 0;
    job.run(1);
    EXPECT_EQ(job.questions, machines);
  }
}

TEST(Top, FindsAllRanksThatJoinLateWithinThreeSeconds) {
  Watched job(2, 100);
  for (int rank = 1; rank < 200; ++rank) job.stopped.insert(rank);
  job.run(7);
  job.stopped.clear();
  job.run(12);
  EXPECT_EQ(job.view.ranks().size(), 200);
}

TEST(Top, BlamesTheEndOfAChainOfWaits) {
  Watched job(8, 4);
  job.behaviour = [&](int rank) {
    return RankSample{.is_waiting = rank != 21, .waits_for = job.address_of((rank + 1) % 32)};
  };
  job.run(16);
  EXPECT_THAT(to_table(job.view, "job", 3), HasSubstr("32 ranks on 8 machines. The slowest machine is 10.0.0.5."));
  EXPECT_DOUBLE_EQ(job.view.machines()[0].blame, 1);
  EXPECT_EQ(job.view.machines()[0].waits_for, Address::ipv4(0x0a000006, 0));
}

TEST(Top, BlamesTheCommonEndOfSlowLinks) {
  Watched job(8, 4);
  job.behaviour = [&](int rank) {  // Each rank of machine 2 and a rank of another machine wait for each other.
    const int other = rank / 4 == 2                 ? 12 + 4 * (rank % 4)
                      : rank >= 12 && rank % 4 == 0 ? 8 + (rank - 12) / 4 % 4
                                                    : 8 + rank % 4;
    const bool is_in_pair = rank / 4 == 2 || (rank >= 12 && rank < 28 && rank % 4 == 0);
    return RankSample{.is_waiting = 1, .is_transferring = is_in_pair, .waits_for = job.address_of(other)};
  };
  job.run(16);
  EXPECT_THAT(to_table(job.view, "job", 3), HasSubstr("The slowest machine is 10.0.0.2."));
}

TEST(Top, BlameLeavesARingByAnOlderWait) {
  Watched job(8, 4);
  job.behaviour = [&](int rank) {  // Ranks 0 and 4 wait for each other, and all the rest but rank 21 for rank 0.
    RankSample sample{.is_waiting = rank != 21, .waits_for = job.address_of(rank == 0 ? 4 : 0)};
    if (rank == 4) sample.also_waits_for = {job.address_of(9), job.address_of(21)};
    return sample;
  };
  job.run(16);
  EXPECT_THAT(to_table(job.view, "job", 3), HasSubstr("The slowest machine is 10.0.0.5."));
  EXPECT_DOUBLE_EQ(job.view.machines()[0].blame, 1);
}

TEST(Top, ARingInWhichNothingTravelsGetsNoBlame) {
  Watched job(8, 4);
  job.behaviour = [&](int rank) {  // Nobody names rank 21, whose message any source's receive would take.
    return RankSample{
        .is_waiting = rank != 21, .may_wait_for_anybody = rank == 0, .waits_for = job.address_of(rank == 0 ? 1 : 0)};
  };
  job.run(16);
  EXPECT_THAT(to_table(job.view, "job", 3), HasSubstr("The slowest machine is 10.0.0.5."));
}

TEST(Top, AReceiveThatIsPostedForGoodDrawsNoBlame) {
  Watched job(8, 4);
  job.behaviour = [&](int rank) {  // Rank 0 sleeps, and all have an old receive from it.
    return RankSample{.is_waiting = rank != 0 && rank != 31,
                      .waits_for = job.address_of((rank + 1) % 32),
                      .also_waits_for = {job.address_of(0)}};
  };
  job.run(16);
  EXPECT_THAT(to_table(job.view, "job", 3), HasSubstr("The slowest machine is 10.0.0.7."));
  EXPECT_DOUBLE_EQ(job.view.machines()[0].blame, 31.0 / 32);
}

TEST(Top, BlamesAStarvedRankOnlyForWantOfAnotherCause) {
  for (const auto& [busy, slowest] : {std::pair(-1, "10.0.0.1."), {21, "10.0.0.5."}}) {
    Watched job(8, 4);
    job.behaviour = [&](int rank) {
      return RankSample{
          .is_waiting = rank != busy, .is_starved = rank == 6, .waits_for = job.address_of((rank + 1) % 32)};
    };
    job.run(16);
    EXPECT_THAT(to_table(job.view, "job", 3), HasSubstr(std::string("The slowest machine is ") + slowest));
    EXPECT_DOUBLE_EQ(job.view.machines()[0].blame, 1);
  }
}

TEST(Top, BlamesNoStarvedRankOfAFarmThatWaitsForABusyOne) {
  for (const auto& [busy, slowest] : {std::pair(-1, "10.0.0.0."), {21, "10.0.0.5."}}) {
    Watched job(8, 4);
    job.behaviour = [&](int rank) {
      if (rank == 0) return RankSample{.is_waiting = 1, .may_wait_for_anybody = 1, .is_starved = 1};
      return RankSample{.is_waiting = rank != busy, .waits_for = job.address_of(0)};
    };
    job.run(16);
    EXPECT_THAT(to_table(job.view, "job", 3), HasSubstr(std::string("The slowest machine is ") + slowest));
  }
}

TEST(Top, NamesNobodyIfAllCompute) {
  Watched job(8, 4);
  job.run(16);
  EXPECT_THAT(to_table(job.view, "job", 3), HasSubstr("No machine stands out."));
}

// On loaded cores, a different rank is late in each round.
TEST(Top, SeldomNamesOneOfMachinesThatAreAlike) {
  for (const int machines : {2, 4, 8}) {
    Watched job(machines, 1);
    Random random(machines);
    int late = 0, named = 0;
    job.behaviour = [&](int rank) { return RankSample{.is_waiting = rank != late, .waits_for = job.address_of(late)}; };
    for (int round = 0; round < 2000; ++round) {
      late = static_cast<int>(random.below(machines));
      job.run(1);
      named += to_table(job.view, "job", 0).find("slowest") != std::string::npos;
    }
    EXPECT_LT(named, 40) << machines;
  }
}

TEST(Top, ASampleThatIsUsedAgainIsNoFurtherEvidence) {
  for (const int rounds_per_sample : {1, 3}) {
    const Address waiter = Address::ipv4(0x0a000000, 100), busy = Address::ipv4(0x0a000001, 100);
    JobView view(kTop, waiter);
    for (std::uint16_t last = 0; last < 30; ++last) {
      view.next_round(Time(1h + last * 250ms));
      const auto answer = [&](const Address& from, RankSample sample) {
        sample.round = last, sample.port = from.port;
        view.take({.purpose = Survey::Purpose::answer, .from = from, .samples = {sample}});
      };
      answer(waiter, {.is_waiting = 1, .waits_for = busy});
      if (last % rounds_per_sample == 0) answer(busy, {});
    }
    EXPECT_DOUBLE_EQ(view.machines()[0].blame, 1);
    EXPECT_EQ(view.slowest().has_value(), rounds_per_sample == 1);
  }
}

TEST(Top, AsksByWayOfARankWhereItsOwnPacketsDoNotArrive) {
  for (const int rounds_before_cut : {0, 16}) {
    Watched job(4, 3);
    job.run(rounds_before_cut);
    job.cut_off = {1, 3};
    job.run(16);
    ASSERT_EQ(job.view.ranks().size(), 12);
    for (const RankRow& rank : job.view.ranks()) EXPECT_FALSE(rank.is_silent);
    job.stopped = {0, 3, 9, 10, 11};  // The forwarder is among them.
    job.run(32);
    for (const RankRow& rank : job.view.ranks()) EXPECT_EQ(rank.is_silent, job.stopped.contains(rank.sample.rank));
    job.stopped.clear(), job.cut_off.clear();
    job.run(4);
    job.questions = 0;
    job.run(1);
    EXPECT_EQ(job.questions, 4);
  }
}

TEST(Top, AStoppedRankIsSilentAndItsNeighboursAreNot) {
  Watched job(3, 4);
  job.run(16);
  job.stopped = {4, 5, 7};
  job.run(16);
  for (const RankRow& rank : job.view.ranks()) EXPECT_EQ(rank.is_silent, job.stopped.contains(rank.sample.rank));
  job.stopped.clear();
  job.run(4);
  for (const RankRow& rank : job.view.ranks()) EXPECT_FALSE(rank.is_silent);
  EXPECT_FALSE(job.view.has_ended());
  for (int rank = 0; rank < 12; ++rank) job.stopped.insert(rank);
  job.run(16);
  EXPECT_TRUE(job.view.has_ended());
}

TEST(Top, NamesNoMachineThatNobodyWaitsFor) {
  Watched job(3, 1);
  job.behaviour = [&](int rank) {
    return RankSample{.is_waiting = rank != 2, .waits_for = job.address_of(rank == 0 ? 1 : 0)};
  };
  job.run(16);
  EXPECT_THAT(to_table(job.view, "job", 3), HasSubstr("No machine stands out."));
}

TEST(Top, TwoViewsOfOneJobAreBothWhole) {
  Watched job(3, 2);
  job.run(20);
  JobView& second = job.second_view.emplace(kSecondTop, job.address_of(2));
  job.run(20);
  for (const JobView* view : {&job.view, &second}) {
    ASSERT_EQ(view->ranks().size(), 6);
    for (const MachineRow& row : view->machines()) {
      EXPECT_EQ(row.silent_ranks, 0);
      EXPECT_DOUBLE_EQ(row.sent_per_second, 2e6);
    }
  }
}

TEST(Top, NamesAStoppedMachineForAsLongAsTheJobWaitsForIt) {
  for (const int rounds_before_stop : {0, 8}) {
    Watched job(3, 1);
    job.behaviour = [&](int) {  // They wait in a collective, which has a port of its own.
      return RankSample{.other_ports = {900}, .is_waiting = 1, .waits_for = {job.address_of(2).ip, 900}};
    };
    job.run(rounds_before_stop);
    job.stopped = {2};
    job.run(20);
    for (int round = 0; round < 200; ++round, job.run(1))
      ASSERT_THAT(to_table(job.view, "job", 3), HasSubstr("3 machines. The slowest machine is 10.0.0.2.")) << round;
  }
}

TEST(Top, ARankThatHasBeenReplacedCountsOnce) {
  Watched job(2, 2);
  job.run(8);
  job.stopped = {2}, job.successor = 3;
  job.run(8);
  EXPECT_THAT(to_table(job.view, "job", 2), testing::AllOf(HasSubstr("3 ranks"), testing::Not(HasSubstr("silent"))));
}

TEST(Top, AJobsNameStaysText) {
  Watched job(1, 1);
  job.run(4);
  EXPECT_THAT(to_metrics(job.view, "a\"b\\\n"),
              HasSubstr(R"(sennit_rank_up{job="a\"b\\\n",machine="10.0.0.0",rank="0")"));
  EXPECT_THAT(to_table(job.view, "\033[2J", 1), testing::StartsWith("?[2J:"));
}

TEST(Top, ASurveyNeedsTheKeyAndItsOwnAddressee) {
  const std::vector<std::byte> packet = wire::sign(Survey{.ports = {1, 2}}, kTop, wire::survey_key_of(kKey));
  EXPECT_TRUE(wire::verify_survey(packet, kTop, wire::survey_key_of(kKey)));
  EXPECT_FALSE(wire::verify_survey(packet, kTop, kKey));
  EXPECT_FALSE(wire::verify_survey(packet, {kTop.ip, 2}, wire::survey_key_of(kKey)));
}

}  // namespace
}  // namespace sennit::tool
