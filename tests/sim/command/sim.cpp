// `sennit sim`: the simulator's scenarios of scale. The fault runs are in faults.cpp.
#include <fmt/core.h>
#include <sys/resource.h>

#include <nlohmann/json.hpp>

#include "base/clock.hpp"
#include "base/random.hpp"
#include "command.hpp"
#include "night/process/arguments.hpp"
#include "sim/command/faults.hpp"
#include "sim/scenarios/all_to_all.hpp"
#include "sim/scenarios/collectives.hpp"
#include "sim/scenarios/flood.hpp"
#include "sim/scenarios/gather.hpp"
#include "sim/scenarios/hub.hpp"
#include "sim/scenarios/incast.hpp"
#include "sim/scenarios/large_checkpoint.hpp"
#include "sim/scenarios/night.hpp"
#include "sim/scenarios/peers.hpp"
#include "sim/survival/large_join.hpp"
#include "sim/survival/large_recovery.hpp"

namespace sennit::tool {
namespace {

using Scenario = std::function<sim::Figures(const sim::ScenarioOptions&)>;

void add_size(CLI::App& command, const char* name, std::size_t& bytes, const char* help) {
  command.add_option(name, bytes, help)->transform(CLI::AsSizeValue(false));
}

void add_count(CLI::App& command, const char* name, std::uint32_t& count, const char* help, int least = 1) {
  command.add_option(name, count, help)->check(CLI::Range(least, 1 << 22));
}

template <class Unit>
void add_duration(CLI::App& command, const char* name, Duration& time, const char* help) {
  command
      .add_option_function<unsigned>(
          name, [&time](unsigned count) { time = std::chrono::duration<std::int64_t, Unit>(count); }, help)
      ->check(CLI::PositiveNumber);
}

void print(const sim::Figures& figures, bool encrypted, bool as_json) {
  nlohmann::ordered_json json{{"simulated", true}, {"encrypted", encrypted}};
  for (const auto& [name, value] : figures.list()) {
    if (value == std::floor(value)) {
      json[name] = static_cast<std::int64_t>(value);
    } else {
      json[name] = std::round(value * 1000) / 1000;
    }
  }
  if (as_json) return fmt::print("{}\n", json.dump(2));
  for (const auto& [name, value] : json.items()) fmt::print("{:<30} {}\n", name, value.dump());
}

void run_and_print(const Scenario& scenario, const sim::ScenarioOptions& options, bool as_json) {
  const Time start = now();
  sim::Figures figures = scenario(options);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  figures.add("simulator_seconds", to_seconds(now() - start));
  figures.add("simulator_mib", static_cast<double>(usage.ru_maxrss >> 10));
  print(figures, options.settings.encrypt, as_json);
  if (!figures.all_right()) throw CLI::RuntimeError(1);
}

void add_share(CLI::App& command, const char* name, double& share, const char* help) {
  command.add_option_function<double>(
             name, [&share](double percent) { share = percent / 100; }, help)
      ->check(CLI::Range(0.0, 100.0));
}

void add_path_faults(CLI::App& command, sim::PathFaults& faults) {
  add_share(command, "--blackhole", faults.broken_flows, "Percent of flows that lose every packet");
  add_share(command, "--cut-pairs", faults.cut_pairs, "Percent of pairs of hosts that cannot reach each other");
  command.add_flag("--one-way", faults.one_way, "Those pairs are cut in one direction only");
  command
      .add_option_function<int>(
          "--unplug", [&faults](int rail) { faults.unplugged_rail = rail; },
          "The rail on which host 0's adapter loses every packet")
      ->check(CLI::Range(0, 7));
  add_duration<std::milli>(command, "--heal-after-ms", faults.last_for,
                           "How long flows, pairs and that adapter stay broken");
  add_duration<std::milli>(command, "--break-after-ms", faults.after,
                           "When flows and pairs break; at the start by default");
  add_duration<std::milli>(command, "--open-within-ms", faults.longest_opening,
                           "A path between two hosts opens at a random time up to so long after its first use");
  add_duration<std::milli>(command, "--close-idle-ms", faults.idle_close, "And closes when unused for so long");
}

/// Adds the flags that all scenarios have, and runs this one with them.
sim::ScenarioOptions& define_scenario(CLI::App& command, std::uint32_t processes_per_host, Scenario scenario) {
  struct Arguments {
    sim::ScenarioOptions options;
    double loss_percent = 0, rtt_us = 50;
    bool json = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  sim::ScenarioOptions& options = arguments->options;
  options.topology.nodes_per_host = processes_per_host;
  // It comes first, so that the other flags change what it sets.
  command.add_flag_callback(
      "--real-machines",
      [arguments] {
        arguments->options.imitate_real_machines();
        arguments->rtt_us = to_seconds(arguments->options.topology.round_trip) * 1e6;
      },
      "Slow hosts, whose tunnels open on demand, drop packets and fall silent under overload");
  add_count(command, "--per-host", options.topology.nodes_per_host, "Processes on each host");
  command.add_option("--gbit", options.topology.link_gbit, "Each link's rate")->check(CLI::PositiveNumber);
  command.add_option("--rails", options.topology.rails, "Adapters of each host")->check(CLI::Range(1, 8));
  command.add_option("--other-rails-gbit", options.topology.other_rails_gbit, "The rate of all rails but the first");
  command.add_option("--round-trip-us", arguments->rtt_us, "With empty queues")->check(CLI::Range(1.0, 1e6));
  add_size(command, "--queue", options.topology.queue_bytes, "Each switch port's queue");
  add_size(command, "--ecn", options.topology.ecn_threshold_bytes, "Mark packets that find more than this in a queue");
  add_size(command, "--socket", options.socket_bytes, "Each receive buffer");
  command.add_option("--loss", arguments->loss_percent, "Percent of packets lost")->check(CLI::Range(0.0, 99.0));
  command.add_flag("--challenge", options.challenge, "Every session opens by a challenge, as outside a job");
  command.add_flag("--naive", options.naive, "No bound on buffering");
  add_duration<std::milli>(command, "--core-wait-ms", options.core_wait,
                           "The longest that a woken process waits for its core");
  add_duration<std::micro>(command, "--send-us", options.send_time,
                           "What a process takes to send a burst, on a core that it shares with polling ranks");
  add_duration<std::milli>(command, "--path-setup-ms", options.topology.path_setup,
                           "Delay of first packets between two hosts");
  add_duration<std::micro>(command, "--tunnel-us", options.topology.tunnel_time,
                           "A host's time for any packet, in or out");
  add_duration<std::milli>(command, "--silent-after-ms", options.topology.tunnel_silent_after,
                           "When such a host has overflowed for so long, those who lose packets there are cut off");
  add_duration<std::milli>(command, "--silent-for-ms", options.topology.tunnel_silent_for,
                           "For how long; 15000 by default");
  add_size(command, "--device-queue", options.topology.device_queue_bytes,
           "A host silently drops what it sends beyond this, and its sockets never push back");
  add_path_faults(command, options.topology.path_faults);
  command.add_option("--network-seed", options.seed, "Decides losses and jitter");
  command.add_flag("--json", arguments->json, "Print JSON");
  command.callback([arguments, scenario] {
    arguments->options.settings = Settings::from_environment();
    arguments->options.topology.path_faults.seed = arguments->options.seed;
    arguments->options.loss = arguments->loss_percent / 100;
    arguments->options.topology.round_trip = Duration(std::llround(arguments->rtt_us * 1000));
    run_and_print(scenario, arguments->options, arguments->json);
  });
  return options;
}

void add_threads(CLI::App& command, sim::ScenarioOptions& options) {
  add_count(command, "--threads", options.topology.shards, "Simulate the hosts in so many groups, side by side");
}

void define_peers(CLI::App& command) {
  const auto options = std::make_shared<sim::PeersOptions>();
  add_count(command, "--peers", options->peers, "How many", 2);
  add_size(command, "--size", options->message_bytes, "Of each message");
  command.add_flag("--any-source", options->any_source, "Post receives that name no peer");
  define_scenario(command, 8, [options](const auto& scenario) { return sim::run_peers(scenario, *options); });
}

void define_all_to_all(CLI::App& command) {
  const auto options = std::make_shared<sim::AllToAllOptions>();
  add_count(command, "--ranks", options->ranks, "How many processes", 2);
  add_size(command, "--size", options->message_bytes, "Of each message");
  const Scenario run = [options](const auto& scenario) { return sim::run_all_to_all(scenario, *options); };
  add_threads(command, define_scenario(command, 8, run));
}

void define_large_checkpoint(CLI::App& command) {
  const auto options = std::make_shared<sim::LargeCheckpointOptions>();
  add_count(command, "--ranks", options->ranks, "How many processes", 16);
  add_size(command, "--size", options->part_bytes, "Of each rank's data");
  command.add_flag("--on-disk", options->on_disk, "Also write to the machines' own disks, and restore from there");
  const Scenario run = [options](const auto& scenario) { return sim::run_large_checkpoint(scenario, *options); };
  add_threads(command, define_scenario(command, 8, run));
}

void define_collectives(CLI::App& command) {
  struct Arguments {
    sim::CollectivesOptions options;
    std::size_t array_bytes = 1 << 20, block_bytes = 8;
  };
  const auto arguments = std::make_shared<Arguments>();
  add_count(command, "--ranks", arguments->options.ranks, "How many processes");
  add_size(command, "--size", arguments->array_bytes, "Of a large broadcast, reduce and all-reduce");
  add_size(command, "--block", arguments->block_bytes, "Of a small one, and of each rank's block in the others");
  command.add_flag("--uneven", arguments->options.uneven_machines,
                   "Uneven machines, and random roots, counts and operations");
  const Scenario run = [arguments](const sim::ScenarioOptions& scenario) {
    using Kind = Collective::Kind;
    sim::CollectivesOptions& options = arguments->options;
    const auto add = [&](Kind kind, std::size_t bytes) {
      const std::uint64_t seed = mix(scenario.seed) + options.plans.size();
      options.plans.push_back(options.uneven_machines
                                  ? sim::CollectivePlan::draw(kind, bytes, options.ranks, seed)
                                  : sim::CollectivePlan{.kind = kind, .bytes = bytes, .seed = seed});
    };
    add(Kind::all_gather, 0);  // It opens the sessions.
    add(Kind::barrier, 0);
    for (int kind = 1; kind <= static_cast<int>(Kind::all_to_all); ++kind) {
      add(static_cast<Kind>(kind), arguments->block_bytes);
      if (static_cast<Kind>(kind) <= Kind::all_reduce) add(static_cast<Kind>(kind), arguments->array_bytes);
    }
    return sim::run_collectives(scenario, options);
  };
  add_threads(command, define_scenario(command, 8, run));
}

void define_incast(CLI::App& command) {
  const auto options = std::make_shared<sim::IncastOptions>();
  add_count(command, "--senders", options->senders, "How many");
  add_count(command, "--receivers", options->receivers, "They fill hosts from the first on");
  add_size(command, "--size", options->message_bytes, "Of each sender's one message");
  command.add_flag("--first-contact", options->first_contact, "Start without sessions");
  command.add_option("--warm-up", options->warm_up, "Messages that the senders first pass among themselves");
  add_duration<std::milli>(command, "--senders-compute-ms", options->senders_compute,
                           "Receives name their senders, which send only so much later");
  command.add_option("--trunk-gbit", options->trunk_gbit, "Put the receivers behind one link in mid-network");
  define_scenario(command, 1, [options](const auto& scenario) { return sim::run_incast(scenario, *options); });
}

void define_hub(CLI::App& command) {
  using enum sim::HubOptions::Fault;
  const auto options = std::make_shared<sim::HubOptions>();
  add_count(command, "--waiters", options->waiters, "How many");
  const std::map<std::string, sim::HubOptions::Fault> faults{
      {"pause", pause},   {"cut", cut},   {"cut-in", cut_in},         {"cut-out", cut_out},
      {"narrow", narrow}, {"kill", kill}, {"neighbours", neighbours}, {"ports", ports}};
  command.add_option("--fault", options->fault, "What happens to the hub")->transform(CLI::CheckedTransformer(faults));
  add_duration<std::milli>(command, "--fault-ms", options->length, "For how long; 4900 by default");
  command.add_flag("--sending", options->sending, "They wait in sends that the hub has not matched, not in receives");
  define_scenario(command, 8, [options](const auto& scenario) { return sim::run_hub(scenario, *options); });
}

void define_gather(CLI::App& command) {
  const auto options = std::make_shared<sim::GatherOptions>();
  add_count(command, "--ranks", options->ranks, "How many processes", 2);
  add_count(command, "--steps", options->steps, "Each has another root");
  add_size(command, "--size", options->message_bytes, "Of each rank's message");
  command.add_flag("--any-source", options->any_source, "Post receives that name no peer");
  define_scenario(command, 8, [options](const auto& scenario) { return sim::run_gather(scenario, *options); });
}

void define_flood(CLI::App& command) {
  const auto options = std::make_shared<sim::FloodOptions>();
  add_count(command, "--senders", options->senders, "How many");
  command.add_option("--messages", options->messages, "From all senders together");
  add_duration<std::milli>(command, "--hold-ms", options->hold, "How late the receives come; 30000 by default");
  add_size(command, "--size", options->message_bytes, "Of each message");
  command.add_flag("--by-tag", options->by_tag, "Each message has a tag of its own, and each receive asks for one");
  define_scenario(command, 1, [options](const auto& scenario) { return sim::run_flood(scenario, *options); });
}

void define_night(CLI::App& command) {
  const auto options = std::make_shared<night::Options>(night::Options{.steps = 50});
  const auto ranks = std::make_shared<sim::Node>(512);
  add_count(command, "--ranks", *ranks, "How many processes");
  night::add_arguments(command, *options);
  const Scenario run = [=](const auto& scenario) { return sim::run_night(scenario, *options, *ranks); };
  add_threads(command, define_scenario(command, 8, run));
}

void define_join(CLI::App& command) {
  const auto options = std::make_shared<sim::JoinScenario>();
  add_count(command, "--ranks", options->ranks, "How many processes", 2);
  define_scenario(command, 8, [options](const auto& scenario) { return sim::run_join(scenario, *options); });
}

void define_recovery(CLI::App& command) {
  const auto options = std::make_shared<sim::RecoveryScenario>();
  add_count(command, "--ranks", options->ranks, "How many processes", 2);
  add_count(command, "--machines", options->lost_machines, "How many machines are lost; 0: a single rank", 0);
  command.add_flag("--adjacent", options->adjacent, "They are neighbours, as in a rack");
  command.add_flag("--leader", options->leader, "The leader is among the lost");
  command.add_flag("--second-leader", options->second_leader, "So is the next one's machine, as the job halts");
  command.add_flag("--silent", options->silent, "The machines vanish, where otherwise their processes are killed");
  command.add_flag("--shrink", options->shrink, "Nobody replaces the lost");
  command.add_flag("--single-packets", options->single_packets, "Sockets send no bursts, and need less address space");
  add_duration<std::milli>(command, "--calm-ms", options->calm, "When the loss comes; 5000 by default");
  add_duration<std::milli>(command, "--outage-ms", options->outage, "The machines are only cut off, for so long");
  add_duration<std::milli>(command, "--limit-ms", options->limit, "When to give up");
  define_scenario(command, 8, [options](const auto& scenario) { return sim::run_recovery(scenario, *options); });
}

const Command kSim("sim", "Run the shipped protocol code on a simulated cluster", [](CLI::App& sim) {
  sim.require_subcommand(1)->option_defaults()->always_capture_default();
  define_seeded_runs(sim);
  define_peers(*sim.add_subcommand("peers", "What thousands of peers cost one process"));
  define_all_to_all(*sim.add_subcommand("all-to-all", "Every process sends to every other"));
  define_collectives(*sim.add_subcommand("collectives", "Every collective, with every byte checked"));
  define_incast(*sim.add_subcommand("incast", "Many senders hit one machine in the same instant"));
  define_hub(*sim.add_subcommand("hub", "Thousands wait for one process, which is paused, cut off or killed"));
  define_gather(*sim.add_subcommand("gather", "All ranks add to one counter, and send much to one root"));
  define_flood(*sim.add_subcommand("flood", "Messages come long before their receives"));
  define_join(*sim.add_subcommand("join", "What it costs to start a large job"));
  define_recovery(*sim.add_subcommand("recovery", "What one recovery of a large job costs"));
  define_large_checkpoint(*sim.add_subcommand("large-checkpoint", "What a save and a restore of a large job cost"));
  define_night(*sim.add_subcommand("night", "A slice of the imaging night"));
});

}  // namespace
}  // namespace sennit::tool
