#pragma once

#include "sim/scenarios/scenario.hpp"

namespace sennit::sim {

struct PeersOptions {
  Node peers = 8000;
  std::size_t message_bytes = 4096;
  bool any_source = false;  ///< The hub's receives name nobody.
};

/// One process and its many peers: what they cost it when idle, when receives name them, and when all are active.
Figures run_peers(const ScenarioOptions& scenario, const PeersOptions& options);

}  // namespace sennit::sim
