// Ranks that are paused for longer than the deadline, and then go on, amid calls of every kind. Nothing closes an
// endpoint here, so every rank that waits must be released by the group's own failure notices.
#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "sim/scenarios/checked_collective.hpp"
#include "sim/scenarios/cluster.hpp"
#include "sim/scenarios/process_channel.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

/// Makes the planned calls until one fails, and then only serves the others.
struct Participant {
  Participant(Member& place, const Topology& topology) : member(place), channel(place.process(), topology) {}

  void step(const std::vector<CollectivePlan>& plans, const std::shared_ptr<const collectives::Layout>& layout,
            Node rank) {
    if (!engine) engine.emplace(channel, detector);
    if (world == nullptr && !lacks_group) world = &engine->add_group({}, layout, rank);
    if (member.now() >= next_retry) {
      next_retry = member.now() + collectives::Engine::kNoticeRetryPeriod;
      engine->retry_notices();
    }
    if (member.now() >= next_look) {
      next_look = member.now() + collectives::Engine::kLookPeriod;
      engine->look();
    }
    member.process().wake(std::min(next_retry, next_look));
    if (std::exchange(aborts, false)) engine->abort(*world);
    for (channel.deliver_to(*engine); !holds_back && !finished && (!call || call->done());
         channel.deliver_to(*engine)) {
      failed = call && call->failure();
      wrong |= call && !failed && !arrays->right();
      finished = failed || calls == plans.size();
      if (!finished) call = engine->start(*world, arrays.emplace(plans[calls++], rank, layout->size()).collective());
    }
  }

  Member& member;
  ProcessChannel channel;
  std::optional<CheckedCollective> arrays;
  std::optional<collectives::Engine> engine;
  collectives::Communicator* world = nullptr;
  std::shared_ptr<collectives::Call> call;
  collectives::Detector detector = collectives::Detector::watchdog;
  std::size_t calls = 0;
  Time next_retry{}, next_look{};
  bool finished = false, failed = false, wrong = false;
  bool holds_back = false;          ///< It has the group, and makes no call.
  bool lacks_group = false;         ///< It holds back, and has not even made the group.
  bool aborts = false;              ///< It aborts the group in its next turn.
  bool shortens_messages = false;   ///< Its peers seem to send half of what they should.
  bool is_replaced = false;         ///< The first message that it gets seems to be a dismissal.
  std::size_t notices_to_lose = 0;  ///< It takes so many notices, and then acts as if they had never come.
};

/// Every rank makes the same calls.
class SimulatedJob {
 public:
  SimulatedJob(Cluster& cluster, std::vector<CollectivePlan> plans) : cluster_(cluster), plans_(std::move(plans)) {
    std::vector<Address> addresses;
    for (Node rank = 0; rank < cluster.size(); ++rank) addresses.push_back(cluster.topology().address_of(rank));
    layout_ = std::make_shared<const collectives::Layout>(addresses);
    for (Node rank = 0; rank < cluster.size(); ++rank) {
      Participant& each = all_.emplace_back(cluster[rank], cluster.topology());
      each.member.on_completion = [&each](const Completion& completion, Node) {
        const bool is_notice =
            completion.tag == collectives::kFailureNoticeTag && completion.operation == Operation::receive;
        Completion seen = completion;
        if (is_notice && each.notices_to_lose != 0) --each.notices_to_lose, seen.size = 0;
        if (each.shortens_messages && !is_notice && seen.operation == Operation::receive) seen.size /= 2;
        if (!is_notice && seen.operation == Operation::receive && std::exchange(each.is_replaced, false))
          seen.status = Errc::written_off;
        each.channel.completed(seen);
      };
    }
  }

  void start(Node rank, Time when) {
    cluster_[rank].start(when, [this, rank] { return all_[rank].step(plans_, layout_, rank), false; });
  }
  bool finishes_within(Duration limit) {
    return cluster_.run_until(limit, [&] { return std::ranges::all_of(all_, &Participant::finished); });
  }
  /// Whether all ranks but the absent ones have failed by then, and have their buffers back.
  bool fails_by(Time limit, const std::set<Node>& absent) {
    return cluster_.run_until(limit - cluster_.now(), [&] {
      return std::ranges::all_of(std::views::iota(Node{0}, cluster_.size()),
                                 [&](Node rank) { return all_[rank].failed || absent.contains(rank); });
    });
  }
  bool is_past_exchange() const {
    return std::ranges::all_of(
        all_, [](const Participant& each) { return each.call && !each.call->transfers().await_exchange(); });
  }
  Participant& operator[](Node rank) { return all_[rank]; }
  std::vector<Node> neighbours_of(Node rank) const {
    return collectives::ExchangeRole(layout_->by_machine(), rank).neighbours();
  }
  /// As a program does that catches the error outside the group's scope.
  void destroy_failed_groups() {
    for (Participant& each : all_) {
      if (each.failed) each.engine->remove_group(*each.world);
    }
  }
  /// Each rank whose call has failed makes, aborts and destroys so many groups of all ranks.
  void fail_further_groups(std::uint64_t count, std::uint64_t first = 0) {
    for (Node rank = 0; rank < all_.size(); ++rank) {
      Participant& each = all_[rank];
      for (std::uint64_t number = first; each.failed && number < first + count; ++number) {
        auto& group = each.engine->add_group(collectives::Context(1 + number), layout_, rank);
        each.engine->abort(group);
        each.engine->remove_group(group);
      }
    }
  }
  /// Makes and destroys so many groups on this rank.
  void use_further_groups(Node rank, std::uint64_t count) {
    collectives::Engine& engine = *all_[rank].engine;
    for (std::uint64_t number = 0; number < count; ++number)
      engine.remove_group(engine.add_group(collectives::Context(1 + number), layout_, rank));
  }
  /// Makes one of those groups on this rank.
  bool further_group_is_born_failed(Node rank, std::uint64_t number) {
    return all_[rank].engine->add_group(collectives::Context(1 + number), layout_, rank).failure().has_value();
  }
  std::size_t notice_backlog(Node rank) const { return all_[rank].engine->notice_backlog(); }
  bool any(bool Participant::* property) const { return std::ranges::any_of(all_, property); }

 private:
  Cluster& cluster_;
  const std::vector<CollectivePlan> plans_;
  std::shared_ptr<const collectives::Layout> layout_;
  std::deque<Participant> all_;
};

std::uint64_t seeds_wanted() {
  const char* const wanted = std::getenv("COLLECTIVES_SEEDS");
  return wanted != nullptr ? std::strtoull(wanted, nullptr, 10) : 200;
}

/// Returns whether any call failed.
bool run_with_pauses(std::uint64_t seed) {
  Random random(seed);
  const auto ranks = static_cast<Node>(2 + random.below(20));
  Cluster cluster({.topology = {.nodes_per_host = static_cast<Node>(1 + random.below(4))}, .loss = 0.01, .seed = seed},
                  ranks);
  std::vector<CollectivePlan> plans;
  for (std::size_t count = 1 + random.below(3); plans.size() < count;) {
    const auto kind = static_cast<Collective::Kind>(random.below(9));
    const std::size_t bytes = std::array{8, 30'000, 400'000}[random.below(3)];
    plans.push_back(
        CollectivePlan::draw(kind, kind <= Collective::Kind::all_reduce ? bytes : bytes / ranks, ranks, random.next()));
  }
  SimulatedJob job(cluster, plans);
  for (Node rank = 0; rank < ranks; ++rank) job.start(rank, cluster.now());
  for (std::size_t pauses = 1 + random.below(3); pauses-- > 0;) {
    cluster.run_for(random.between({}, 600us));
    const Duration pause = random.between(10s, 25s);
    cluster[static_cast<Node>(random.below(ranks))].process().pause_until(cluster.now() + pause);
  }
  EXPECT_TRUE(job.finishes_within(45s)) << "seed " << seed;
  EXPECT_FALSE(job.any(&Participant::wrong)) << "seed " << seed;
  return job.any(&Participant::failed);
}

// The last rank to arrive is late, so that another is frozen inside the first barrier, and the message that ends it is
// lost with the session.
TEST(CollectivesUnderFaults, ARankWhoseMachineFreezesInsideABarrierDoesNotWaitForEver) {
  constexpr Node kRanks = 5;
  for (Node frozen = 0; frozen < kRanks; ++frozen) {
    Cluster cluster({.topology = {.nodes_per_host = 1}}, kRanks);
    SimulatedJob job(cluster, {CollectivePlan::draw(Collective::Kind::barrier, 0, kRanks, 1)});
    const Node late = (frozen + 1) % kRanks;
    for (Node rank = 0; rank < kRanks; ++rank) job.start(rank, cluster.now() + (rank == late ? 2s : 0s));
    cluster.run_for(1s);
    const Time thaw = cluster.now() + 11s;
    cluster[frozen].process().pause_until(thaw);
    cluster.world_of(frozen).network.network_faults().add_cut({Cut::kAnyone, frozen, cluster.now(), thaw});
    EXPECT_TRUE(job.finishes_within(45s)) << "rank " << frozen;
  }
}

TEST(CollectivesUnderFaults, NoLaterSegmentTakesThePlaceOfABufferedOneThatWasLost) {
  std::size_t losses = 0;
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    Random random(seed);
    const auto ranks = static_cast<Node>(34 + random.below(30));
    Cluster cluster({.topology = {.nodes_per_host = 1}, .seed = seed}, ranks);
    SimulatedJob job(cluster, {{.kind = Collective::Kind::reduce_scatter, .bytes = 32 << 10}});
    job[static_cast<Node>(random.below(ranks))].channel.lose_buffered_send(1 + random.below(8));
    for (Node rank = 0; rank < ranks; ++rank) job.start(rank, cluster.now());
    losses += !job.finishes_within(1s);
    EXPECT_FALSE(job.any(&Participant::wrong)) << "seed " << seed;
  }
  EXPECT_GT(losses, 0U);
}

TEST(CollectivesUnderFaults, OnlyTheRankThatWasReplacedIsToldThatItIsWrittenOff) {
  constexpr Node kRanks = 5;
  for (Node replaced = 0; replaced < kRanks; ++replaced) {
    Cluster cluster({.topology = {.nodes_per_host = 1}}, kRanks);
    SimulatedJob job(cluster, std::vector(2, CollectivePlan::draw(Collective::Kind::barrier, 0, kRanks, 1)));
    job[replaced].is_replaced = true;
    for (Node rank = 0; rank < kRanks; ++rank) job.start(rank, cluster.now());
    ASSERT_TRUE(job.fails_by(cluster.now() + 5s, {}));
    for (Node rank = 0; rank < kRanks; ++rank) {
      const collectives::Failure& failure = *job[rank].call->failure();
      EXPECT_EQ(failure.code, rank == replaced ? Errc::written_off : Errc::peer_restarted) << rank;
      EXPECT_TRUE(rank == replaced || failure.culprit == replaced) << rank;
    }
  }
}

// One pair is cut while one of them has yet to come to the call, so that only the sender can know of a lost message.
TEST(CollectivesUnderFaults, AMessageThatIsLostBeforeItsReceiverCallsFailsTheGroup) {
  constexpr Node kRanks = 12;
  for (Node late = 0; late < kRanks; ++late) {
    for (Node other = 0; other < kRanks; ++other) {
      if (other / 3 == late / 3) continue;
      Cluster cluster({.topology = {.nodes_per_host = 3}, .settings = {.detours = false}}, kRanks);
      SimulatedJob job(cluster, {CollectivePlan::draw(Collective::Kind::barrier, 0, kRanks, 1)});
      for (Node rank = 0; rank < kRanks; ++rank) job.start(rank, cluster.now() + (rank == late ? 12s : 0s));
      cluster.world_of(late).network.network_faults().add_cut({other, late, cluster.now(), cluster.now() + 11s});
      EXPECT_TRUE(job.finishes_within(45s)) << "from " << other << " to " << late;
    }
  }
}

/// Lets each of three ranks in turn be cut off and come late to a barrier, which the others have by then failed and
/// destroyed. The cut outlasts the first notices too, so they must be repeated for a group that is gone.
void for_each_late_rank(const std::function<void(Cluster&, SimulatedJob&, Node late)>& go_on) {
  constexpr Node kRanks = 3;
  for (Node late = 0; late < kRanks; ++late) {
    SCOPED_TRACE(testing::Message() << "rank " << late);
    Cluster cluster({.topology = {.nodes_per_host = 1}}, kRanks);
    SimulatedJob job(cluster, {CollectivePlan::draw(Collective::Kind::barrier, 0, kRanks, 1)});
    for (Node rank = 0; rank < kRanks; ++rank) job.start(rank, cluster.now() + (rank == late ? 40s : 0s));
    cluster.world_of(late).network.network_faults().add_cut({Cut::kAnyone, late, cluster.now(), cluster.now() + 35s});
    cluster.run_for(12s);
    ASSERT_TRUE(job.any(&Participant::failed));
    job.destroy_failed_groups();
    go_on(cluster, job, late);
  }
}

TEST(CollectivesUnderFaults, ALateRankHearsOfAFailureAfterTheOthersHaveDestroyedTheGroup) {
  for_each_late_rank([](Cluster&, SimulatedJob& job, Node) { EXPECT_TRUE(job.finishes_within(60s)); });
}

TEST(CollectivesUnderFaults, ALateRankHearsOfAFailureThatTheOthersHaveForgotten) {
  for_each_late_rank([](Cluster& cluster, SimulatedJob& job, Node late) {
    job.fail_further_groups(200);
    EXPECT_TRUE(job.finishes_within(60s));
    cluster.run_for(20s);
    for (std::uint64_t number = 0; number < 200; ++number) {
      ASSERT_TRUE(job.further_group_is_born_failed(late, number)) << "group " << number;
    }
  });
}

TEST(CollectivesUnderFaults, NoticesForASilentRankAreBoundedAndItStillWaitsForNothing) {
  constexpr Node kRanks = 3, kLate = 1;
  constexpr std::size_t kBound = collectives::FailureNotices::kMostUndelivered, kBursts = 12;
  Cluster cluster({.topology = {.nodes_per_host = 1}}, kRanks);
  SimulatedJob job(cluster, {CollectivePlan::draw(Collective::Kind::barrier, 0, kRanks, 1)});
  for (Node rank = 0; rank < kRanks; ++rank) job.start(rank, cluster.now() + (rank == kLate ? 200s : 0s));
  cluster.world_of(kLate).network.network_faults().add_cut({Cut::kAnyone, kLate, cluster.now(), cluster.now() + 195s});
  cluster.run_for(12s);
  job.destroy_failed_groups();
  for (std::size_t burst = 0; burst < kBursts; ++burst) {
    job.fail_further_groups(kBound / 4, burst * kBound / 4);
    cluster.run_for(15s);
    ASSERT_LE(job.notice_backlog(0), kBound + kBound / 4) << "burst " << burst;
  }
  EXPECT_TRUE(job.finishes_within(60s));
  cluster.run_for(20s);
  for (std::uint64_t number = 0; number < kBursts * kBound / 4; number += 100)
    ASSERT_TRUE(job.further_group_is_born_failed(kLate, number)) << "group " << number;
  EXPECT_FALSE(job.further_group_is_born_failed(0, kBursts * kBound));
}

TEST(CollectivesUnderFaults, DISABLED_ARankThatMissedManyFailuresKeepsItsSoundGroups) {
  constexpr Node kRanks = 3, kLate = 1;
  constexpr std::size_t kFailed = 2 * collectives::FailureNotices::kMostUndelivered;
  Cluster cluster({.topology = {.nodes_per_host = 1}}, kRanks);
  SimulatedJob job(cluster, {CollectivePlan::draw(Collective::Kind::barrier, 0, kRanks, 1)});
  for (Node rank = 0; rank < kRanks; ++rank) job.start(rank, cluster.now() + (rank == kLate ? 200s : 0s));
  cluster.world_of(kLate).network.network_faults().add_cut({Cut::kAnyone, kLate, cluster.now(), cluster.now() + 195s});
  cluster.run_for(12s);
  job.fail_further_groups(kFailed, 0);
  cluster.run_for(230s);
  EXPECT_FALSE(job.further_group_is_born_failed(kLate, kFailed));
}

/// The last rank never calls, and is silent. The others are stopped 8 s later, and the late ones never call either.
void expect_one_deadline(Node ranks, const CollectivePlan& plan, std::set<Node> stopped, const std::set<Node>& late,
                         Node per_machine = 1) {
  Cluster cluster({.topology = {.nodes_per_host = per_machine}}, ranks);
  SimulatedJob job(cluster, {plan});
  const Time start = cluster.now();
  for (Node rank = 0; rank < ranks; ++rank) job.start(rank, start + (late.contains(rank) ? 100s : 0s));
  cluster[ranks - 1].process().pause_until(start + 100s);
  cluster.run_for(8s);
  for (const Node rank : stopped) cluster[rank].process().pause_until(start + 100s);
  stopped.insert(ranks - 1);
  stopped.insert(late.begin(), late.end());
  EXPECT_TRUE(job.fails_by(start + 10s, stopped));
}

TEST(CollectivesUnderFaults, OneDeadlineCoversACallWhicheverOtherRankStops) {
  for (const Node ranks : {12, 70}) {
    for (Node second = 0; second + 1 < ranks; second += 1 + ranks / 20) {
      SCOPED_TRACE(testing::Message() << "rank " << second << " of " << ranks);
      expect_one_deadline(ranks, {}, {second}, {});
    }
  }
}

TEST(CollectivesUnderFaults, OneDeadlineCoversACallThoughHalfOfItsRanksStop) {
  Random random(1);
  for (int trial = 0; trial < 20; ++trial) {
    std::set<Node> stopped;
    while (stopped.size() < 12) stopped.insert(static_cast<Node>(random.below(23)));
    expect_one_deadline(24, {}, stopped, {});
  }
}

TEST(CollectivesUnderFaults, OneDeadlineCoversACallOnLargeMachinesThoughHalfOfItsRanksStop) {
  Random random(2);
  for (int trial = 0; trial < 10; ++trial) {
    std::set<Node> stopped;
    while (stopped.size() < 18) stopped.insert(static_cast<Node>(random.below(35)));
    expect_one_deadline(36, {}, stopped, {}, 12);
  }
}

TEST(CollectivesUnderFaults, OneDeadlineCoversACallThoughAllLargeMachinesButOneStop) {
  constexpr Node kPerMachine = 12, kRanks = 6 * kPerMachine;
  for (Node spared = 0; spared + 1 < kRanks / kPerMachine; ++spared) {
    SCOPED_TRACE(testing::Message() << "machine " << spared << " runs on");
    std::set<Node> stopped;
    for (Node rank = 0; rank < kRanks; ++rank) {
      if (rank / kPerMachine != spared) stopped.insert(rank);
    }
    expect_one_deadline(kRanks, {}, stopped, {}, kPerMachine);
  }
}

TEST(CollectivesUnderFaults, OneDeadlineCoversACallThoughTheSilentRanksLargeMachineStops) {
  std::set<Node> stopped;
  for (Node rank = 48; rank < 72; ++rank) stopped.insert(rank);
  expect_one_deadline(72, {}, stopped, {}, 24);
}

TEST(CollectivesUnderFaults, ACallThatWaitsUnderMembershipOpensNoSessionAndWantsNoLook) {
  constexpr Node kRanks = 40, kLate = 17;
  const auto sessions_with = [&](Duration delay) {
    Cluster cluster({.topology = {.nodes_per_host = 2}}, kRanks);
    SimulatedJob job(cluster, {CollectivePlan{}});
    for (Node rank = 0; rank < kRanks; ++rank) {
      job[rank].detector = collectives::Detector::membership;
      job.start(rank, cluster.now() + (rank == kLate ? delay : 0s));
    }
    cluster.run_for(2s);
    for (Node rank = 0; rank < kRanks; ++rank) EXPECT_TRUE(rank == kLate || !job[rank].engine->wants_looks()) << rank;
    EXPECT_TRUE(job.finishes_within(5s) && !job.any(&Participant::failed));
    return cluster.total(&Statistics::sessions_opened);
  };
  EXPECT_EQ(sessions_with(3s), sessions_with(0s));
}

TEST(CollectivesUnderFaults, ASecondSilentRankDoesNotKeepTheBuffersOfAFailedCall) {
  for (Node second = 0; second < 4; ++second)
    expect_one_deadline(5, {.kind = Collective::Kind::all_to_all, .bytes = 400'000}, {second}, {second});
}

TEST(CollectivesUnderFaults, ASilentRankIsFoundThoughItsOnlyNeighbourIsLate) { expect_one_deadline(12, {}, {}, {6}); }

TEST(CollectivesUnderFaults, ARankThatHasClosedIsFoundThoughItsOnlyNeighbourIsLate) {
  constexpr Node kRanks = 12, kLeaver = 11, kLate = 6;
  Cluster cluster({.topology = {.nodes_per_host = 1}}, kRanks);
  SimulatedJob job(cluster, {CollectivePlan{}});
  ASSERT_EQ(job.neighbours_of(kLeaver), std::vector{kLate});
  job[kLate].holds_back = job[kLeaver].holds_back = true;
  for (Node rank = 0; rank < kRanks; ++rank) job.start(rank, cluster.now());
  cluster.run_for(1s);
  cluster[kLeaver].start(cluster.now(), [&] { return cluster[kLeaver].process().close(1s), true; });
  EXPECT_TRUE(job.fails_by(cluster.now() + 10s, {kLeaver, kLate}));
}

// Up to nine ranks all watch each other. One makes the call, and each other may too, or be late, or not have the group.
TEST(CollectivesUnderFaults, RanksThatHaveClosedAreFoundWhoeverElseIsLate) {
  for (std::uint64_t seed = 1; seed <= seeds_wanted(); ++seed) {
    Random random(seed);
    const auto ranks = static_cast<Node>(3 + random.below(7)), early = static_cast<Node>(random.below(ranks));
    Cluster cluster({.topology = {.nodes_per_host = static_cast<Node>(1 + random.below(4))}, .seed = seed}, ranks);
    SimulatedJob job(cluster, {CollectivePlan{}});
    const auto other = [&] { return static_cast<Node>((early + 1 + random.below(ranks - 1)) % ranks); };
    const std::set<Node> leavers{other(), other(), other()};
    std::set<Node> absent = leavers;
    for (Node rank = 0; rank < ranks; ++rank) {
      if (rank != early && random.below(2) == 0) absent.insert(rank);
      job[rank].holds_back = absent.contains(rank);
      job[rank].lacks_group = absent.contains(rank) && random.below(2) == 0;
      job.start(rank, cluster.now());
    }
    cluster.run_for(1s);
    for (const Node leaver : leavers) {
      cluster[leaver].start(cluster.now(), [&, leaver] { return cluster[leaver].process().close(1s), true; });
      cluster.run_for(random.between({}, 200ms));
    }
    ASSERT_TRUE(job.fails_by(cluster.now() + 9s, absent)) << "seed " << seed;
    EXPECT_TRUE(leavers.contains(job[early].call->failure()->culprit)) << "seed " << seed;
  }
}

// The rank that is cut off holds up those below it, which see the others leave, and tell ranks that have no group left.
TEST(CollectivesUnderFaults, RanksThatLeaveAfterTheirCallDoNotFailItForOthers) {
  constexpr Node kRanks = 12, kCarrier = 6, kLast = 1;
  for (const bool root_leaves : {false, true}) {
    Cluster cluster({.topology = {.nodes_per_host = 1}, .settings = {.detours = false}}, kRanks);
    SimulatedJob job(cluster, {CollectivePlan{}});
    for (Node rank = 0; rank < kRanks; ++rank) job.start(rank, cluster.now() + (rank == kLast ? 1s : 0s));
    cluster.run_for(900ms);
    cluster.world_of(kCarrier).network.network_faults().add_cut({0, kCarrier, cluster.now(), cluster.now() + 5s});
    cluster.run_for(600ms);
    ASSERT_TRUE(job[0].finished && !job[kCarrier].finished);
    job[0].engine->remove_group(*job[0].world);
    job.use_further_groups(0, 100);
    for (Node leaver = root_leaves ? 0 : 1; leaver < kCarrier; ++leaver)
      cluster[leaver].start(cluster.now(), [&, leaver] { return cluster[leaver].process().close(9s), true; });
    EXPECT_TRUE(job.finishes_within(20s));
    EXPECT_FALSE(job.any(&Participant::failed)) << root_leaves;
  }
}

// The tree exchange is over by then, so nobody is waiting for those neighbours.
TEST(CollectivesUnderFaults, ANoticeThatIsLostWithItsCarriersStillEndsEveryCall) {
  constexpr Node kRanks = 12;
  for (Node aborter = 0; aborter < kRanks; ++aborter) {
    Cluster cluster({.topology = {.nodes_per_host = 1}}, kRanks);
    // A rank that has been sent all that it needs may still complete the sum. It must then fail in the barrier.
    SimulatedJob job(cluster,
                     {{.kind = Collective::Kind::all_reduce, .bytes = 4 << 20}, {.kind = Collective::Kind::barrier}});
    for (const Node carrier : job.neighbours_of(aborter)) job[carrier].notices_to_lose = 1;
    for (Node rank = 0; rank < kRanks; ++rank) job.start(rank, cluster.now());
    ASSERT_TRUE(cluster.run_until(1s, [&] { return job.is_past_exchange(); }));
    job[aborter].aborts = true;
    EXPECT_TRUE(job.fails_by(cluster.now() + 10s, {})) << "rank " << aborter;
    EXPECT_FALSE(job.any(&Participant::wrong)) << "rank " << aborter;
  }
}

// The rank through which the reason must pass is paused, and those behind it find that the leaver has closed.
TEST(CollectivesUnderFaults, ARankThatLeavesAfterTheExchangeIsNotBlamed) {
  constexpr Node kRanks = 12, kLeaver = 11, kCarrier = 0;
  Cluster cluster({.topology = {.nodes_per_host = 1}}, kRanks);
  SimulatedJob job(cluster, {{.kind = Collective::Kind::all_reduce, .bytes = 4 << 20}});
  for (Node rank = 0; rank < kRanks; ++rank) job.start(rank, cluster.now());
  ASSERT_TRUE(cluster.run_until(1s, [&] { return job.is_past_exchange(); }));
  cluster[kCarrier].process().pause_until(cluster.now() + 150ms);
  job[kLeaver].aborts = true;
  ASSERT_TRUE(
      cluster.run_until(1s, [&] { return job[kLeaver].world->failure() && !job[kLeaver].engine->sending_notices(); }));
  cluster[kLeaver].start(cluster.now(), [&] { return cluster[kLeaver].process().close(20ms), true; });
  ASSERT_TRUE(job.fails_by(cluster.now() + 10s, {kLeaver}));
  for (Node rank = 0; rank < kLeaver; ++rank) {
    EXPECT_EQ(job[rank].call->failure()->cause, collectives::Failure::Cause::gave_up) << "rank " << rank;
    EXPECT_EQ(job[rank].call->failure()->culprit, kLeaver) << "rank " << rank;
  }
}

TEST(CollectivesUnderFaults, AMessageThatIsTooShortIsAProtocolError) {
  for (const std::size_t bytes : {64, 400'000}) {
    Cluster cluster({.topology = {.nodes_per_host = 1}}, 3);
    SimulatedJob job(cluster, {{.kind = Collective::Kind::all_reduce, .bytes = bytes}});
    job[1].shortens_messages = true;
    for (Node rank = 0; rank < 3; ++rank) job.start(rank, cluster.now());
    ASSERT_TRUE(job.fails_by(cluster.now() + 1s, {0, 2}));
    EXPECT_EQ(job[1].call->failure()->code, Errc::protocol_error);
  }
}

TEST(CollectivesUnderFaults, LongPausesFailCallsButNeverHangOrCorruptThem) {
  const std::uint64_t seeds = seeds_wanted();
  std::uint64_t runs_with_failures = 0;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) runs_with_failures += run_with_pauses(seed);
  EXPECT_GT(runs_with_failures, seeds / 2);
}

}  // namespace
}  // namespace sennit::sim
