// Ranks that are paused for longer than the deadline, and then go on, amid calls of every kind. Nothing closes an
// endpoint here, so every rank that waits must be released by the group's own failure notices.
#include <gtest/gtest.h>

#include <deque>

#include "scenarios/checked_collective.hpp"
#include "scenarios/cluster.hpp"
#include "scenarios/process_channel.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

/// Makes the planned calls until one fails, and then only serves the others.
struct Participant {
  Participant(Member& place, const Topology& topology) : member(place), channel(place.process(), topology) {}

  void step(const std::vector<CollectivePlan>& plans, const std::shared_ptr<const collectives::Layout>& layout,
            Node rank) {
    if (!engine) world = &engine.emplace(channel).add_group({}, layout, rank);
    if (member.now() >= next_retry) {
      next_retry = member.now() + collectives::Engine::kNoticeRetryPeriod;
      engine->retry_notices();
    }
    member.process().wake(next_retry);
    for (channel.deliver_to(*engine); !finished && (!call || call->done()); channel.deliver_to(*engine)) {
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
  std::size_t calls = 0;
  Time next_retry{};
  bool finished = false, failed = false, wrong = false;
};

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
  std::vector<Address> addresses;
  for (Node rank = 0; rank < ranks; ++rank) addresses.push_back(cluster.topology().address_of(rank));
  const auto layout = std::make_shared<const collectives::Layout>(addresses);

  std::deque<Participant> all;
  for (Node rank = 0; rank < ranks; ++rank) {
    Participant& each = all.emplace_back(cluster[rank], cluster.topology());
    each.member.on_completion = [&each](const Completion& completion, Node) { each.channel.completed(completion); };
    each.member.start(cluster.now(), [&, rank] { return each.step(plans, layout, rank), false; });
  }
  for (std::size_t pauses = 1 + random.below(3); pauses-- > 0;) {
    cluster.run_for(random.between({}, 600us));
    const Duration pause = random.between(10s, 25s);
    cluster[static_cast<Node>(random.below(ranks))].process().pause_until(cluster.now() + pause);
  }
  EXPECT_TRUE(cluster.run_until(45s, [&] { return std::ranges::all_of(all, &Participant::finished); }))
      << "seed " << seed;
  EXPECT_FALSE(std::ranges::any_of(all, &Participant::wrong)) << "seed " << seed;
  return std::ranges::any_of(all, &Participant::failed);
}

TEST(CollectivesUnderFaults, LongPausesFailCallsButNeverHangOrCorruptThem) {
  const char* const wanted = std::getenv("COLLECTIVES_SEEDS");
  const std::uint64_t seeds = wanted != nullptr ? std::strtoull(wanted, nullptr, 10) : 200;
  std::uint64_t runs_with_failures = 0;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) runs_with_failures += run_with_pauses(seed);
  EXPECT_GT(runs_with_failures, seeds / 2);
}

}  // namespace
}  // namespace sennit::sim
