#include "sim/faults/suspension_plan.hpp"

namespace sennit::sim {

Plan with_suspension(Plan plan) {
  using namespace std::chrono_literals;
  Random random(plan.seed + 2);
  const bool is_long = random.chance(0.5);
  const Time begin = plan.start + random.between(100ms, 3s);
  const Time end = begin + (is_long ? random.between(10s, 20s) : random.between(8s, 10s));
  const Duration spread = is_long ? 4s : 1300ms;
  plan.climate = {};
  plan.faults.clear();
  plan.post_bursts.clear();
  for (Node node = 0; node < plan.topology.nodes(); ++node) {
    const Time woke = end + pick(random, {Duration{}, random.between({}, spread), spread});
    plan.faults.push_back({Fault::Kind::pause, node, node, begin, woke});
    for (const Time at : {plan.start, begin - any_magnitude(random, 100ms), woke + any_magnitude(random, 1s)})
      plan.post_bursts.push_back({node, at});
  }
  plan.healed = end + spread + 12s;
  return plan;
}

}  // namespace sennit::sim
