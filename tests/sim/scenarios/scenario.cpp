#include "sim/scenarios/scenario.hpp"

#include <algorithm>
#include <stdexcept>

namespace sennit::sim {

void ScenarioOptions::imitate_real_machines() {
  using namespace std::chrono_literals;
  topology.round_trip = 1ms;
  topology.tunnel_time = 100us;
  topology.tunnel_silent_after = 3s;
  topology.queue_bytes = 4 << 20;
  topology.device_queue_bytes = 3 << 20;
  topology.path_faults.longest_opening = 200ms;
  topology.path_faults.idle_close = 30s;
  socket_bytes = 8 << 20;
  core_wait = 20ms;
}

double Figures::operator[](std::string_view name) const {
  const auto found = std::ranges::find(list_, name, &std::pair<std::string, double>::first);
  if (found == list_.end()) throw std::out_of_range("no figure is named " + std::string(name));
  return found->second;
}

}  // namespace sennit::sim
