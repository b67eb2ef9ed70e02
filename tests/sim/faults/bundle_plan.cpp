#include "sim/faults/bundle_plan.hpp"

#include <algorithm>

#include "sim/faults/hub_plan.hpp"

namespace sennit::sim {

using namespace std::chrono_literals;

namespace {

void add_fan_in(Plan& plan, Random& random) {
  const std::size_t direct = pick(random, {0, 0, 1});
  const std::uint32_t job_size = pick(random, {100, 8000, 65'536});
  for (ProcessOptions& process : plan.processes) {
    process.library.fan_in = {.least_crowd = 2, .direct = direct, .ungranted_bytes = 16 << 10};
    process.library.job_size = job_size;
  }
  plan.processes[0].library.phantom_peers = job_size;
  plan.mix.to_hub = pick(random, {0.6, 0.95});
  plan.mix.largest_bytes = pick<std::size_t>(random, {100, 600, 1300, 8 << 10});
  plan.mix.most_at_once = pick<std::uint32_t>(random, {1, 1, 3});

  // A gather begins up to three round trips before each fault begins or ends, and so is struck in any of its steps.
  std::vector<Time> moments{plan.start};
  for (const Fault& fault : plan.faults) moments.insert(moments.end(), {fault.begin, fault.end});
  std::ranges::sort(moments);
  const auto [unique_end, end] = std::ranges::unique(moments);
  const Duration step = plan.topology.round_trip + 10us;
  for (const Time moment : std::span(moments.begin(), unique_end)) {
    for (int gather = 0; gather < 3 && moment != kNever; ++gather) {
      const Time begin = std::max(plan.start, moment - gather * 4 * step - random.between({}, 3 * step));
      for (Node node = 1; node < plan.topology.nodes(); ++node)
        plan.post_bursts.push_back({node, begin + random.between({}, step / 4)});
    }
  }
}

}  // namespace

void reshape_for_bundles(std::uint64_t seed, Topology& topology, Random& random) {
  topology.hosts = 2;
  topology.nodes_per_host = pick(random, {2, 3, 4}) * (has_fan_in(seed) ? 2 : 1);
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
  if (has_fan_in(plan.seed)) return add_fan_in(plan, random);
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
