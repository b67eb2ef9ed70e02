#pragma once

#include "sim/scenarios/scenario.hpp"

namespace sennit::sim {

struct FloodOptions {
  Node senders = 100;
  std::uint64_t messages = 10'000'000;  ///< From all senders together.
  std::size_t message_bytes = 4096;
  Duration hold = std::chrono::seconds(30);
  bool by_tag = false;  ///< Each message has a tag of its own, and each receive asks for one.
};

/// The senders offer their messages as fast as the library takes them. The receiver posts nothing until `hold` is over,
/// and then receives them all.
Figures run_flood(const ScenarioOptions& scenario, const FloodOptions& options);

}  // namespace sennit::sim
