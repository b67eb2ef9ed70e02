// What the scenarios of scale share. Each returns named figures; docs/scale.md says what they mean.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "sennit/settings.hpp"
#include "sim/world/topology.hpp"

namespace sennit::sim {

struct ScenarioOptions {
  Topology topology;  ///< The scenario sets the number of hosts.
  Settings settings;
  double loss = 0;  ///< The chance for each packet between hosts.
  std::size_t socket_bytes = 2 << 20;
  bool stamps = true;               ///< See `SocketOptions`.
  Duration core_wait{};             ///< See `ProcessOptions`.
  Duration send_time{};             ///< Likewise.
  std::uint32_t phantom_peers = 0;  ///< See `reliable::Options`.
  bool challenge = false;           ///< Processes do not know each other's incarnations, as they do in a job.
  bool naive = false;               ///< Nothing bounds buffering, which is the policy that a flood is meant to break.
  std::uint64_t seed = 1;

  /// Makes the hosts like the virtual machines of one core on which the night has run (docs/internals/simulator.md).
  void imitate_real_machines();
};

class Figures {
 public:
  void add(std::string name, double value) { list_.emplace_back(std::move(name), value); }
  void add(std::string name, Duration time) { add(std::move(name) + "_ms", static_cast<double>(time.count()) / 1e6); }
  /// Adds a figure that has only one right value.
  void expect(std::string name, double value, double right) {
    all_right_ = all_right_ && value == right;
    add(std::move(name), value);
  }
  bool all_right() const { return all_right_; }
  /// Throws `std::out_of_range` if there is none.
  double operator[](std::string_view name) const;
  const std::vector<std::pair<std::string, double>>& list() const { return list_; }

 private:
  std::vector<std::pair<std::string, double>> list_;
  bool all_right_ = true;
};

}  // namespace sennit::sim
