#include "sim/machine_link/trial.hpp"

#include <stdexcept>

namespace sennit::sim::machine_link {
namespace {

using enum TrialOptions::Fault;

class Trial {
 public:
  Trial(const ScenarioOptions& scenario, const TrialOptions& options)
      : options_(options), timeout_(scenario.settings.peer_timeout), world_(topology_of(scenario), scenario.seed) {
    world_.network.network_faults().set_climate({.loss = scenario.loss});
    const MachineOptions each{options.speaker, {timeout_, options.fixed_interval}, scenario.core_wait};
    for (std::uint32_t host = 0; host < options.machines; ++host) machines_.emplace_back(world_, host, each);
    for (std::uint32_t host = 1; host < options.machines; ++host) {
      machines_[0].watch(host);
      machines_[host].watch(0);
    }
  }

  Figures run() {
    Figures figures;
    world_.scheduler.run_for(timeout_);
    world_.network.take_loads();
    const std::uint64_t wakes_before = machines_[1].wakes();
    const Duration quiet = world_.random.between(timeout_, timeout_ * 9 / 8);
    world_.scheduler.run_for(quiet);
    figures.add("idle_packets_per_second", world_.network.take_loads()[0] / to_seconds(quiet));
    figures.add("idle_wakes_per_second", (machines_[1].wakes() - wakes_before) / to_seconds(quiet));

    const Time begin = world_.now();
    for (std::uint32_t host = 0; host < options_.machines; ++host) strike(host);
    std::uint32_t peak = 0;
    while (world_.now() < begin + options_.length + timeout_ * 2) {
      world_.scheduler.run_for(std::chrono::seconds(1));
      peak = std::max(peak, world_.network.take_loads()[0]);
    }
    figures.add("peak_packets_per_second", peak);
    judge(begin, figures);
    return figures;
  }

 private:
  Topology topology_of(const ScenarioOptions& scenario) const {
    Topology topology = scenario.topology;
    if (topology.nodes_per_host > kMostProcesses) throw std::invalid_argument("--per-host may be 256 at most");
    topology.hosts = options_.machines;
    topology.nodes_per_host += options_.speaker == Speaker::agent ? 1 : 0;
    return topology;
  }

  bool is_long() const { return options_.length > timeout_; }

  void pause_process(Machine& machine, std::uint32_t process) {
    machine.pause(process, world_.now() + options_.length);
    is_absent_[machine.node_of(process)] = is_long();
  }

  void kill_process(Machine& machine, std::uint32_t process) {
    machine.kill(process);
    is_absent_[machine.node_of(process)] = true;
  }

  void add_cut(Node from, Node to, std::size_t above_bytes = 0, Node width = 1) {
    const Time now = world_.now();
    world_.network.network_faults().add_cut({from, to, now, now + options_.length, above_bytes, width});
  }

  void cut_hub(Node from, Node to, std::size_t above_bytes = 0) {
    add_cut(from, to, above_bytes, world_.topology().nodes_per_host);
    is_absent_.assign(is_absent_.size(), is_long());
  }

  void strike(std::uint32_t host) {
    Machine& machine = machines_[host];
    if (host != 0 && options_.fault < neighbours) return;
    switch (options_.fault) {
      case none:
        return;
      case pause:
        return pause_process(machine, 0);
      case kill:
        return kill_process(machine, 0);
      case freeze:
        for (Node process = 0; process < world_.topology().nodes_per_host; ++process) pause_process(machine, process);
        // A machine that was frozen for a whole timeout has been given up, and so hears no more echoes.
        return is_absent_.assign(is_absent_.size(), is_long());
      case cut:
        return cut_hub(Cut::kAnyone, Cut::kAnyone);
      case cut_in:
        return cut_hub(Cut::kAnyone, 0);
      case cut_out:
        return cut_hub(0, Cut::kAnyone);
      case narrow:
        return cut_hub(Cut::kAnyone, 0, Heartbeat::kPaddedBytes - 1);
      case neighbours:
        for (std::uint32_t rank = 1; rank < machine.ranks(); ++rank) pause_process(machine, rank);
        return;
      case pause_speaker:
        return pause_process(machine, machine.speaker());
      case kill_speaker:
        return kill_process(machine, machine.speaker());
      case speaker_in:
        return add_cut(Cut::kAnyone, machine.node_of(machine.speaker()));
      case speaker_out:
        return add_cut(machine.node_of(machine.speaker()), Cut::kAnyone);
    }
  }

  /// Counts the views, of one machine by another, that are wrong about any rank.
  void judge(Time begin, Figures& figures) const {
    std::uint32_t false_alarms = 0, missed = 0;
    Time last_report = begin;
    for (std::uint32_t host = 1; host < options_.machines; ++host) {
      for (const auto& [watcher, watched] : {std::pair(0U, host), std::pair(host, 0U)}) {
        bool has_false_alarm = false, has_missed = false;
        for (std::uint32_t rank = 0; rank < machines_[watched].ranks(); ++rank) {
          const Time deadline = machines_[watcher].view_of(watched).deadline(rank);
          const bool is_absent = is_absent_[machines_[watched].node_of(rank)];
          has_false_alarm |= deadline < (is_absent ? begin : world_.now());
          has_missed |= is_absent && deadline > begin + timeout_;
          if (is_absent) last_report = std::max(last_report, deadline);
        }
        false_alarms += has_false_alarm ? 1 : 0;
        missed += has_missed ? 1 : 0;
      }
    }
    figures.expect("false_alarms", false_alarms, 0);
    figures.expect("late_or_missed", missed, 0);
    figures.add("last_report", last_report - begin);
  }

  TrialOptions options_;
  Duration timeout_;
  World world_;
  std::deque<Machine> machines_;
  std::vector<bool> is_absent_ = std::vector<bool>(world_.topology().nodes());  ///< By node: it must be given up.
};

}  // namespace

Figures run_trial(const ScenarioOptions& scenario, const TrialOptions& options) {
  return Trial(scenario, options).run();
}

}  // namespace sennit::sim::machine_link
