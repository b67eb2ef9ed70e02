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

const Address kTop = Address::ipv4(0x0a000000, 1);
const Secret kKey = Secret::from_text("key");

class Watched final : paths::Directory {
 public:
  Watched(int machines, int each) : machines_(machines), each_(each), boards_(machines) {}

  Address address_of(int rank) const { return Address::ipv4(0x0a000000 + rank / each_, 100 + rank % each_); }

  void run(int rounds) {
    for (int round = 0; round < rounds; ++round) {
      now_ += 250ms;
      for (const auto& [survey, to] : view.next_round(now_)) ++questions, deliver(survey, to);
    }
  }

  JobView view{kTop, Address::ipv4(0x0a000000, 100)};
  std::function<RankSample(int rank)> behaviour = [](int) { return RankSample{}; };
  std::set<int> stopped;
  int successor = -1;  ///< It has taken the number of the rank before it.
  int questions = 0;

 private:
  std::size_t count() const override { return std::size_t(machines_) * each_; }
  bool contains(const Address&) const override { return true; }
  void for_each(const std::function<void(const Address&)>& visit) const override {
    for (int rank = 0; rank < machines_ * each_; ++rank) visit(address_of(rank));
  }

  void deliver(const Survey& sent, const Address& to) {
    const Survey survey = wire::verify_survey(wire::sign(sent, to, kKey), to, kKey).value();
    if (to == kTop) {
      for (const auto& question : view.take(survey)) deliver(question.survey, question.to);
      return;
    }
    const int machine = to.ip[14] * 256 + to.ip[15], rank = machine * each_ + to.port - 100;
    if (stopped.contains(rank)) return;
    const auto sample = [&] {
      RankSample own = behaviour(rank);
      own.rank = rank == successor ? rank - 1 : rank, own.bytes_sent = now_.time_since_epoch() / 1us;
      return own;
    };
    observe::SurveyDesk(boards_[machine], to, *this, ++seed_)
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
    return RankSample{.is_waiting = rank != 21, .waits_for = job.address_of(rank == 0 ? 1 : 0)};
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

TEST(Top, NamesNobodyIfAllCompute) {
  Watched job(8, 4);
  job.run(16);
  EXPECT_THAT(to_table(job.view, "job", 3), HasSubstr("No machine stands out."));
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
