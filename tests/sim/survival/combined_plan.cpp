#include "sim/survival/combined_plan.hpp"

#include <fmt/core.h>

namespace sennit::sim {

using namespace std::chrono_literals;

std::optional<CombinedPlan> CombinedPlan::draw(std::uint64_t seed) {
  return seed < kFirstCombinedSeed ? std::nullopt : std::optional(CombinedPlan(seed));
}

CombinedPlan::CombinedPlan(std::uint64_t seed)
    : random_(mix(seed)),
      job_size_(pick(random_, {0, 700, 2000, 8000})),
      all_are_hubs_(random_.chance(0.3)),
      core_wait_(pick<Duration>(random_, {0ms, 0ms, 2ms, 20ms})),
      encrypts_(random_.chance(0.2)),
      packet_bytes_(pick(random_, {512, 1472, 1472, 8972})),
      largest_collective_bytes_(pick(random_, {40'000, 40'000, 1'000'000})),
      description_(fmt::format("a job of {} with hubs on {}, {} s for a core, packets of {} B", job_size_,
                               all_are_hubs_ ? "every host" : "host 0", to_seconds(core_wait_), packet_bytes_)) {}

// None of these faults is allowed to fail anything, so they come on top of those that the run draws.
Topology CombinedPlan::reshape(Topology topology) {
  topology.hosts = std::max(topology.hosts, 3U);
  topology.rails = pick(random_, {1, 2, 2});
  topology.link_gbit = pick(random_, {1.0, 10.0, 100.0});
  topology.queue_bytes = pick(random_, {128 << 10, 4 << 20});
  if (topology.rails == 1) topology.tunnel_time = pick<Duration>(random_, {0us, 50us, 200us});
  PathFaults& faults = topology.path_faults;
  faults = {.broken_flows = pick(random_, {0.0, 0.0, 0.1, 0.3}),
            .after = any_magnitude(random_, 10s),
            .longest_opening = pick<Duration>(random_, {0ms, 0ms, 200ms}),
            .seed = random_.next()};
  if (random_.chance(0.5)) faults.unplugged_rail = 1;
  description_ += fmt::format("; {} rails, {} s a packet; from {:.3f} s, {} of flows are broken{}", topology.rails,
                              to_seconds(topology.tunnel_time), to_seconds(faults.after), faults.broken_flows,
                              faults.unplugged_rail && topology.rails > 1 ? " and host 0 loses a rail" : "");
  return topology;
}

Climate CombinedPlan::worsen(Climate climate) {
  climate.corruption = pick(random_, {0.0, 0.01});
  climate.replay = pick(random_, {0.0, 0.02, 0.2});
  climate.replay_delay = 25s;
  description_ += fmt::format("; loss {}, replay {}", climate.loss, climate.replay);
  return climate;
}

ProcessOptions CombinedPlan::options_for(const Topology& topology, Node node) {
  Started& started = started_[node % 2];
  started.add(topology.address_of(node));
  ProcessOptions options;
  options.library.directory = &started;
  options.library.job_size = job_size_;
  options.library.phantom_peers = all_are_hubs_ || topology.host_of(node) == 0 ? job_size_ : 0;
  options.shares_liveness = true;
  options.core_wait = core_wait_;
  ProviderLimits& limits = options.socket.limits;
  limits.packet_bytes = packet_bytes_;
  limits.burst_packets = std::min(limits.burst_packets, ProviderLimits::most_burst_bytes / packet_bytes_);
  if (random_.chance(0.2)) {
    limits.needs_registration = true;
    options.device = {.latency = pick<Duration>(random_, {1us, 300us}), .registrations = 1024};
  }
  return options;
}

}  // namespace sennit::sim
