// A job that is hard on single ranks, shaped like bench/plugin/gather.cpp. In each step every rank takes a ticket from
// a counter on rank 0, and sends a large message to that step's root. The root posts a few receives at a time, in rank
// order, so nearly all senders wait for it while it holds their unexpected messages. A tree starts the next step.
#pragma once

#include "sim/scenarios/scenario.hpp"

namespace sennit::sim {

struct GatherOptions {
  std::uint32_t ranks = 8000;
  std::uint32_t steps = 2;
  std::size_t message_bytes = 160 << 10;
  bool any_source = false;  ///< The root's receives name no peer, and only their tags say whose message is meant.
};

Figures run_gather(const ScenarioOptions& scenario, const GatherOptions& options);

}  // namespace sennit::sim
