// A trial of one failure detector for each machine, which the library does not have yet (journal/machine-link.md).
// Every rank watches all ranks of the first machine, the hub, and those watch every rank.
#pragma once

#include "sim/machine_link/machine.hpp"
#include "sim/scenarios/scenario.hpp"

namespace sennit::sim::machine_link {

struct TrialOptions {
  enum class Fault : std::uint8_t {
    none,
    pause,          ///< One rank of the hub is paused.
    kill,           ///< One rank of the hub is killed.
    freeze,         ///< The whole hub is paused.
    cut,            ///< No packet gets through anywhere.
    cut_in,         ///< None reaches the hub.
    cut_out,        ///< None leaves it.
    narrow,         ///< Only those reach it that are too small for data.
    neighbours,     ///< On every machine all ranks but one are paused.
    pause_speaker,  ///< On every machine the speaker is paused.
    kill_speaker,   ///< Or killed.
    speaker_in,     ///< Or nothing reaches its port.
    speaker_out,    ///< Or nothing leaves its port.
  };

  std::uint32_t machines = 1024;
  Speaker speaker = Speaker::lease;
  bool fixed_interval = false;  ///< See `Timing`.
  Fault fault = Fault::none;
  /// If it is shorter than the timeout, nothing may be given up. Otherwise all that it strikes must be, and no more.
  Duration length = std::chrono::milliseconds(4900);
};

Figures run_trial(const ScenarioOptions& scenario, const TrialOptions& options);

}  // namespace sennit::sim::machine_link
