#include "sim/scenarios/collectives.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <numeric>

#include "sim/scenarios/cluster.hpp"
#include "sim/scenarios/process_channel.hpp"

namespace sennit::sim {
namespace {

struct SimulatedRank {
  SimulatedRank(Member& place, const Topology& topology) : member(place), channel(place.process(), topology) {}

  Member& member;
  ProcessChannel channel;
  std::optional<collectives::Engine> engine;
  collectives::Communicator* world = nullptr;
  std::optional<CheckedCollective> arrays;
  std::shared_ptr<collectives::Call> call;
};

std::vector<Node> place_ranks(const CollectivesOptions& options, std::uint64_t seed) {
  std::vector<Node> nodes(options.uneven_machines ? 2 * options.ranks : options.ranks);
  std::iota(nodes.begin(), nodes.end(), 0);
  if (!options.uneven_machines) return nodes;
  Random random(seed);
  for (std::size_t i = 0; i < options.ranks; ++i) std::swap(nodes[i], nodes[i + random.below(nodes.size() - i)]);
  nodes.resize(options.ranks);
  if (seed % 2 == 0) std::ranges::sort(nodes);
  return nodes;
}

}  // namespace

Figures run_collectives(const ScenarioOptions& scenario, const CollectivesOptions& options) {
  const std::vector<Node> nodes = place_ranks(options, scenario.seed);
  Cluster cluster(scenario, std::ranges::max(nodes) + 1);
  std::vector<Address> addresses;
  std::deque<SimulatedRank> ranks;
  for (const Node node : nodes) {
    addresses.push_back(cluster.topology().address_of(node));
    SimulatedRank& rank = ranks.emplace_back(cluster[node], cluster.topology());
    rank.member.on_completion = [&rank](const Completion& completion, Node) { rank.channel.completed(completion); };
  }
  const auto layout = std::make_shared<const collectives::Layout>(std::move(addresses));

  Figures figures;
  figures.add("processes", options.ranks);
  std::uint64_t wrong = 0;
  bool finished = true;
  for (auto plan = options.plans.begin(); finished && plan != options.plans.end(); ++plan) {
    const Time start = cluster.now();
    for (collectives::Rank number = 0; number < options.ranks; ++number) {
      SimulatedRank& rank = ranks[number];
      rank.call = nullptr;
      rank.member.start(start, [&, number] {
        if (!rank.engine) rank.world = &rank.engine.emplace(rank.channel).add_group({}, layout, number);
        if (!rank.call) {
          rank.call = rank.engine->start(*rank.world, rank.arrays.emplace(*plan, number, options.ranks).collective());
        }
        rank.channel.deliver_to(*rank.engine);
        return rank.call->done();
      });
    }
    finished = cluster.finish(std::chrono::minutes(10));
    const auto is_wrong = [](const SimulatedRank& rank) { return rank.call->failure() || !rank.arrays->right(); };
    const auto wrong_now = std::ranges::count_if(ranks, is_wrong);
    if (!finished || wrong_now != 0)
      fmt::print(stderr, "{}: {}\n", finished ? "wrong" : "unfinished", plan->describe());
    wrong += wrong_now;
    figures.add(fmt::format("{}_{}", collectives::name_of(plan->kind), plan->bytes), cluster.now() - start);
  }
  std::uint64_t most_peers = 0;
  for (const SimulatedRank& rank : ranks) {
    most_peers = std::max(most_peers, rank.member.process().statistics().sessions_opened);
  }
  figures.expect("finished", finished, true);
  figures.expect("wrong", wrong, 0);
  figures.expect("failures", cluster.failures(), 0);
  figures.add("most_peers_of_a_rank", most_peers);
  figures.add("packets", cluster.total(&Statistics::packets_sent));
  return figures;
}

}  // namespace sennit::sim
