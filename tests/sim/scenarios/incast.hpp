#pragma once

#include "sim/scenarios/scenario.hpp"

namespace sennit::sim {

struct IncastOptions {
  Node senders = 999;
  Node receivers = 1;  ///< The senders are dealt out among them. They fill hosts from the first on.
  std::size_t message_bytes = 64 << 10;
  bool first_contact = false;  ///< Otherwise the sessions are open.
  double trunk_gbit = 0;       ///< If not 0, all receivers lie behind one link of this rate in mid-network.
  /// The senders first pass so many messages round a ring, and so learn how promptly answers come.
  std::uint32_t warm_up = 0;
  /// If not 0, each receive names its sender, which computes for this long before it sends.
  Duration senders_compute{};
};

/// Every sender sends one message, all in the same instant, to a receive that is posted already.
Figures run_incast(const ScenarioOptions& scenario, const IncastOptions& options);

}  // namespace sennit::sim
