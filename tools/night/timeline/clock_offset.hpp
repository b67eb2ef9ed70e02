#pragma once

#include <span>

#include "night/process/library.hpp"

namespace sennit::night {

struct ClockOffset {
  Duration behind{};  ///< What to add to this rank's times to get those of the first rank.
  Duration error{};   ///< At most.
};

/// Compares the clocks of these ranks, which all call it, along a tree. As in NTP, a reply is taken to have been sent
/// half way through the quickest of several round trips.
ClockOffset measure_clock_offset(Library& library, std::span<const int> ranks);

}  // namespace sennit::night
