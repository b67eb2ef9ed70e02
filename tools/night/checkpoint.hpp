#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "night/tally.hpp"

namespace sennit::night {

/// Where a night can begin again. All data follows from the seed and the step, so only times and counts need keeping.
struct Checkpoint {
  std::uint32_t step = 0;       ///< Every rank has checked every byte of the steps before it.
  std::vector<Duration> times;  ///< Of those steps, after the warm-up.
  std::optional<Time> began;    ///< When this step was first begun, if it was.
  Tally tally;                  ///< This rank's own.
  Duration cpu{}, joining{};    ///< Likewise.
};

}  // namespace sennit::night
