#pragma once

#include <cstdint>

#include "sennit/time.hpp"

namespace sennit::reliable {

/// The textbook policy, in place of grants and measured timers: every peer may have a whole window in flight, and all
/// of it is sent again after a fixed time. No setting selects it. The simulator does, to show what it leads to.
struct FixedPolicy {
  std::uint64_t window_bytes = 0;
  Duration timeout{};
};

}  // namespace sennit::reliable
