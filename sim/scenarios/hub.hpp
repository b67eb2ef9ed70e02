// Thousands of processes wait for one, as in a broadcast, a barrier or a gather, and something happens to that one.
#pragma once

#include "scenarios/scenario.hpp"

namespace sennit::sim {

struct HubOptions {
  enum class Fault : std::uint8_t {
    pause,
    cut,   ///< No packet gets through anywhere.
    kill,  ///< The hub stops for good, and nothing on its machine says so.
  };

  std::uint32_t waiters = 7999;
  Fault fault = Fault::pause;
  Duration length = std::chrono::milliseconds(4900);
  /// The waiters wait in sends that the hub has not matched, so it must watch them too. Otherwise they wait in
  /// receives.
  bool sending = false;
};

Figures run_hub(const ScenarioOptions& scenario, const HubOptions& options);

}  // namespace sennit::sim
