#include "sim/faults/bundle_plan.hpp"

#include <algorithm>

#include "sim/faults/hub_plan.hpp"

namespace sennit::sim {

using namespace std::chrono_literals;

void reshape_for_bundles(Topology& topology, Random& random) {
  topology.hosts = 2;
  topology.nodes_per_host = pick(random, {2, 3, 4});
  topology.hosts_behind_trunk = 0;
}

void add_bundles(Plan& plan, Random& random) {
  share_hosts(plan);
  const double spinners = pick(random, {0.5, 1.0, 1.0});
  for (ProcessOptions& process : plan.processes) {
    process.has_inbox = random.chance(0.95);
    process.spins = random.chance(spinners);
  }
  if (random.chance(0.5)) plan.climate.loss = plan.climate.bad_link_loss = 0;
  plan.mix.largest_bytes = pick<std::size_t>(random, {300, 2 << 10, 8 << 10, 64 << 10});
  plan.mix.most_at_once = pick<std::uint32_t>(random, {8, 16});

  // Several moments of the plan each become an exchange among all, which is well under way when that moment comes.
  const std::vector<PostBurst> moments = plan.post_bursts;
  for (int exchanges = 0; exchanges < 3; ++exchanges) {
    const Time moment = moments[random.below(moments.size())].at;
    const Duration step = plan.topology.round_trip * 2 + 100us;
    const Time begin = std::max(plan.start, moment - 6 * step);
    for (Node burst = 0; burst < 4 * plan.topology.nodes(); ++burst)
      plan.post_bursts.push_back({burst % plan.topology.nodes(), begin + random.between({}, 10 * step)});
  }
}

}  // namespace sennit::sim
