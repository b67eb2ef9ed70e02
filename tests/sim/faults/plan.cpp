#include "sim/faults/plan.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>

#include "sim/faults/bundle_plan.hpp"
#include "sim/faults/hub_plan.hpp"
#include "sim/faults/lane_plan.hpp"
#include "sim/faults/relay_plan.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

/// 0 in half of all runs, else up to `most`.
double sometimes(Random& random, double most) { return random.chance(0.5) ? 0 : most * random.fraction(); }

Topology draw_topology(Random& random) {
  Topology topology;
  topology.nodes_per_host = pick(random, {1, 1, 1, 2});
  topology.hosts = topology.nodes_per_host == 1 ? pick(random, {2, 2, 3, 3, 4, 6}) : 2;
  topology.link_gbit = pick(random, {0.1, 1.0, 10.0, 100.0});
  topology.round_trip = pick<Duration>(random, {10us, 50us, 50us, 400us, 5ms});
  topology.queue_bytes = pick(random, {20 << 10, 128 << 10, 4 << 20});
  if (random.chance(0.2)) {
    topology.hosts_behind_trunk = 1;
    topology.trunk_gbit = topology.link_gbit / 4;
  }
  return topology;
}

Climate draw_climate(Random& random, const Topology& topology) {
  return {.loss = pick(random, {0.0, 0.0, 0.01, 0.05, 0.15, 0.3}),
          .bad_link_loss = random.chance(0.2) ? 0.3 : 0,
          .bad_host = static_cast<std::uint32_t>(random.below(topology.hosts)),
          .burst = sometimes(random, 0.01),
          .burst_length = 50ms,
          .duplication = sometimes(random, 0.2),
          .corruption = sometimes(random, 0.03),
          .reordering = sometimes(random, 0.4),
          .reorder_delay = pick<Duration>(random, {100us, 2ms, 50ms}),
          .replay = sometimes(random, 0.3),
          .replay_delay = 25s};
}

Settings draw_settings(Random& random) {
  Settings settings;
  const auto perhaps = [&](std::size_t& field, std::initializer_list<std::size_t> tiny) {
    if (random.chance(0.4)) field = pick(random, tiny);
  };
  perhaps(settings.send_queue, {2, 8, 32});
  perhaps(settings.receive_queue, {2, 8, 32});
  perhaps(settings.eager_bytes, {0, 100, 4 << 10, 20 << 10});
  perhaps(settings.unexpected_bytes, {0, 1000, 32 << 10});
  perhaps(settings.unexpected_messages, {0, 1, 2, 8});
  perhaps(settings.reorder_bytes, {0, 4 << 10, 64 << 10});
  return settings;
}

ProcessOptions draw_process(Random& random, std::size_t packet_bytes) {
  ProcessOptions options;
  options.library.settings = draw_settings(random);
  const double scarcity = random.fraction();  // Each limit alone, and both together.
  if (scarcity < 0.2) options.library.most_waiters = 1;
  if (scarcity >= 0.1 && scarcity < 0.3) options.most_expanded_peers = 0;
  if (scarcity >= 0.97) options.library.job_size = 8000;
  options.wake_delay = pick<Duration>(random, {1us, 1us, 20us, 500us});
  options.socket.merges = random.chance(0.5);
  options.socket.stamps = random.chance(0.7);
  options.socket.send_bytes = pick(random, {8 << 10, 208 << 10, 4 << 20});
  ProviderLimits& limits = options.socket.limits;
  limits.packet_bytes = packet_bytes;
  limits.burst_packets = std::min<std::size_t>(pick(random, {1, 4, 64}), 65000 / packet_bytes);
  limits.burst_pieces = pick(random, {1, 2, 3, 16, 1024});
  limits.send_depth = pick(random, {1, 8, 64});
  limits.receive_bytes = std::max<std::size_t>(pick(random, {12 << 10, 100 << 10, 2 << 20}), 8 * packet_bytes);
  if (random.chance(0.4)) {
    limits.needs_registration = random.chance(0.7);
    options.device = {.latency = pick<Duration>(random, {1us, 10us, 300us}),
                      .registrations = pick<std::size_t>(random, {4, 1024})};
  }
  return options;
}

std::uint32_t draw_most_at_once(Random& random) {
  const std::uint32_t usual = pick<std::uint32_t>(random, {2, 8, 8, 24});
  return random.chance(0.005) ? 16 * usual : usual;
}

Mix draw_mix(Random& random) {
  return {.remote_access = pick(random, {0.0, 0.3, 0.3, 0.8}),
          .receive_soon = pick(random, {0.1, 0.6, 1.0}),
          .wildcard = sometimes(random, 1),
          .untagged = sometimes(random, 0.4),
          .inject = sometimes(random, 0.5),
          .peek = sometimes(random, 0.5),
          .cancel = sometimes(random, 0.3),
          .fence = sometimes(random, 0.1),
          .too_small = sometimes(random, 0.2),
          .refused = sometimes(random, 0.3),
          .largest_bytes = pick<std::size_t>(random, {300, 8 << 10, 8 << 10, 64 << 10, 64 << 10, 600 << 10}),
          .tags = pick<std::uint32_t>(random, {1, 3, 16}),
          .most_at_once = draw_most_at_once(random)};
}

Duration draw_length(Random& random, bool gentle) {
  if (gentle || random.chance(0.4)) return random.chance(0.5) ? random.between(4s, 4990ms) : any_magnitude(random, 4s);
  // Around the deadline one side gives up and the other does not.
  return random.chance(0.4) ? random.between(7s, 10s) : random.between(10s, 14s);
}

/// A gentle run has only faults that must fail nothing.
std::vector<Fault> draw_faults(Random& random, Time start, Node nodes) {
  using enum Fault::Kind;
  const bool gentle = random.chance(0.3);
  std::vector<Fault> faults(random.below(6));
  std::vector<Time> reborn(nodes, start);
  Time at = start;
  for (Fault& fault : faults) {
    fault.kind = gentle ? pick(random, {pause, cut, one_way_cut, black_hole})
                        : pick(random, {pause, pause, crash, crash, crash, close, cut, one_way_cut, black_hole});
    fault.node = static_cast<Node>(random.below(nodes));
    fault.other = static_cast<Node>((fault.node + 1 + random.below(nodes - 1)) % nodes);
    fault.begin = at + random.between({}, pick<Duration>(random, {1ms, 20ms, 3s}));
    fault.begin += any_magnitude(random, 50ms);
    fault.end = fault.begin + draw_length(random, gentle);
    if (fault.ends_incarnation() && fault.begin <= reborn[fault.node]) fault.kind = cut;
    at = gentle ? fault.end + 2s : pick(random, {fault.begin, fault.end});
    if (fault.kind == crash && random.chance(0.15)) fault.end = kNever;
    if (fault.ends_incarnation()) reborn[fault.node] = fault.end;
  }
  return faults;
}

/// Most operations are posted just before something changes, so that it catches them half-way.
std::vector<PostBurst> draw_post_bursts(Random& random, const Plan& plan) {
  std::vector<PostBurst> post_bursts;
  const auto add = [&](Node node, Time at) { post_bursts.push_back({node, std::max(at, plan.start)}); };
  const auto add_anywhere = [&](Time at) { add(static_cast<Node>(random.below(plan.topology.nodes())), at); };
  const auto near = [&] {
    const Duration extra = any_magnitude(random, 10ms);
    return random.between({}, plan.topology.round_trip * 8) + extra;
  };
  for (int i = 0; i < 3; ++i) add_anywhere(plan.start + near());
  for (const Fault& fault : plan.faults) {
    add(fault.node, fault.begin - near());
    add(fault.other, fault.begin - near());
    if (fault.end == kNever) continue;
    add_anywhere(random.chance(0.5) ? fault.begin + random.between({}, fault.end - fault.begin) : fault.end - near());
    const Time after = fault.end + near();
    add(pick(random, {fault.node, fault.other}), after);
  }
  return post_bursts;
}

}  // namespace

std::uint64_t any_magnitude(Random& random, std::uint64_t most) {
  return random.below((most >> random.below(std::bit_width(most) + 1)) + 1);
}

Plan Plan::draw(std::uint64_t seed, Mode mode) {
  Random random(seed);
  Plan plan;
  plan.seed = seed;
  const Duration until_wrap = any_magnitude(random, 40s);
  plan.start = Time(Duration(kWrap * (1 + random.below(100))) - until_wrap);
  plan.topology = draw_topology(random);
  plan.detours = has_lanes(seed) ? seed % 2 == 0 : seed >= kFirstSeedWithDetours && !has_bundles(seed);
  if (plan.detours) {
    plan.topology.hosts = std::max(plan.topology.hosts, 3U);
    plan.topology.path_faults = {.broken_flows = pick(random, {0.0, 0.0, 0.1, 0.3}), .seed = seed};
    plan.topology.rails = pick(random, {1, 1, 2});
    if (random.chance(0.5)) plan.topology.path_faults.unplugged_rail = 1;
  }
  if (has_hubs(seed)) reshape_for_hubs(plan.topology, random);
  if (has_broken_relays(seed)) reshape_for_relays(plan.topology, random);
  if (has_bundles(seed)) reshape_for_bundles(seed, plan.topology, random);
  plan.climate = draw_climate(random, plan.topology);
  plan.climate_lasts = random.chance(0.5);
  plan.mix = draw_mix(random);
  const std::size_t packet_bytes = pick(random, {512, 1472, 1472, 1472, 8972});
  const std::uint64_t first_offset = random.chance(0.5) ? 0 : kWrap - 1 - any_magnitude(random, 1 << 20);
  const bool encrypt = random.chance(0.1);
  for (Node node = 0; node < plan.topology.nodes(); ++node) {
    plan.processes.push_back(draw_process(random, random.chance(0.1) ? 1200 : packet_bytes));
    plan.processes.back().library.settings.encrypt = encrypt;
    plan.processes.back().library.settings.detours = plan.detours;
    plan.processes.back().library.first_offset = first_offset;
    plan.processes.back().socket.clock = {
        .since = plan.start,
        .offset = pick(random, {Duration{}, Duration(kWrap), any_magnitude(random, Duration(kWrap))}),
        .drift = (2 * random.fraction() - 1) * Clock::kMostDrift};
  }
  plan.faults = draw_faults(random, plan.start, plan.topology.nodes());
  plan.post_bursts = draw_post_bursts(random, plan);
  if (has_hubs(seed)) add_hubs(plan, random);
  if (has_broken_relays(seed)) break_relays(plan, random);
  if (has_lanes(seed)) add_lanes(plan, seed, random);
  if (has_bundles(seed)) add_bundles(plan, random);
  for (ProcessOptions& process : plan.processes) {
    Settings& settings = process.library.settings;
    settings.encrypt = encrypts(mode, settings.encrypt);
    process.socket.is_tapped = settings.encrypt;
  }
  plan.mode = mode;
  plan.healed = plan.start;
  for (const Fault& fault : plan.faults)
    plan.healed = std::max(plan.healed, fault.end == kNever ? fault.begin : fault.end);
  plan.healed += plan.faults.empty() ? 1s : 12s;
  return plan;
}

std::string Plan::describe() const {
  constexpr std::array kFaultNames = {"pause", "crash", "close", "cut", "one-way cut", "black hole"};
  std::string text = fmt::format(
      "{} hosts of {}, {} Gbit/s{}, round trip {} s, queues of {} B\n"
      "loss {}, bad link {}, bursts {:.3f}, copies {:.2f}, corruption {:.3f}, reordering {:.2f}, replay {:.2f}\n",
      topology.hosts, topology.nodes_per_host, topology.link_gbit, topology.hosts_behind_trunk ? " and a trunk" : "",
      to_seconds(topology.round_trip), topology.queue_bytes, climate.loss, climate.bad_link_loss, climate.burst,
      climate.duplication, climate.corruption, climate.reordering, climate.replay);
  text += processes[0].library.settings.encrypt ? "encrypted\n" : "plain\n";
  if (detours)
    text +=
        fmt::format("detours on, {} of flows broken, {} rails\n", topology.path_faults.broken_flows, topology.rails);
  for (Node node = 0; node < processes.size(); ++node) {
    const ProviderLimits& limits = processes[node].socket.limits;
    const Settings& settings = processes[node].library.settings;
    text += fmt::format(
        "n{}: {}{}, bursts of {} x {} B in {} pieces, depth {}, buffer {} B; queues {} and {}, eager {} B, "
        "early {} B and {} messages, reorder {} B\n",
        node, processes[node].device ? "device" : "socket", limits.needs_registration ? " with registration" : "",
        limits.burst_packets, limits.packet_bytes, limits.burst_pieces, limits.send_depth, limits.receive_bytes,
        settings.send_queue, settings.receive_queue, settings.eager_bytes, settings.unexpected_bytes,
        settings.unexpected_messages, settings.reorder_bytes);
  }
  if (has_hubs(seed)) {
    text += fmt::format("hubs: a job of {}, in which n1 has {} peers; {} s a packet, {} s for a core\n",
                        processes[0].library.job_size, processes[1].library.phantom_peers,
                        to_seconds(topology.tunnel_time), to_seconds(processes[0].core_wait));
  }
  for (const Fault& fault : faults) {
    text += fmt::format("{} of n{}{} from {:.6f} {}\n", kFaultNames[static_cast<int>(fault.kind)], fault.node,
                        fault.is_on_path() ? fmt::format(" > n{}", fault.other) : "", to_seconds(fault.begin - start),
                        fault.end == kNever ? "for good" : fmt::format("to {:.6f}", to_seconds(fault.end - start)));
  }
  return text;
}

}  // namespace sennit::sim
