// Thousands of processes wait for one, as in a broadcast, a barrier or a gather, and something happens to that one.
#pragma once

#include "sim/scenarios/scenario.hpp"

namespace sennit::sim {

struct HubOptions {
  enum class Fault : std::uint8_t {
    pause,
    cut,         ///< No packet gets through anywhere.
    cut_in,      ///< None reaches the hub.
    cut_out,     ///< None leaves it.
    narrow,      ///< Only those reach it that are too small for data.
    kill,        ///< The hub stops for good, and nothing on its machine says so.
    neighbours,  ///< All waiters of each machine but one are paused.
    ports,       ///< A few waiters are cut off, in one direction or the other, while their neighbours are not.
  };

  std::uint32_t waiters = 7999;
  Fault fault = Fault::pause;
  /// Under 5 s, nothing may fail. Over 10 s, all that the fault touches must, in time, and nothing else.
  Duration length = std::chrono::milliseconds(4900);
  /// The waiters wait in sends that the hub has not matched, so it must watch them too. Otherwise they wait in
  /// receives.
  bool sending = false;
  int earlier_pauses = 0;  ///< How often the hub is paused just before the fault.
};

Figures run_hub(const ScenarioOptions& scenario, const HubOptions& options);

}  // namespace sennit::sim
