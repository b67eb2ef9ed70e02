#pragma once

#include <thread>

#include "base/random.hpp"
#include "night/process/burn.hpp"

namespace sennit::night {

/// Further time that a rank spends outside the library in each step, as real programs do. These are the longest.
struct Pauses {
  double compute_ms = 0, sleep_ms = 0;

  void take(std::uint64_t seed) const {
    Random random(seed);
    const auto draw = [&](double longest_ms) {
      return Duration(static_cast<Duration::rep>(longest_ms * 1e6 * (0.1 + 0.9 * random.fraction())));
    };
    if (compute_ms > 0) burn(draw(compute_ms));
    if (sleep_ms > 0) std::this_thread::sleep_for(draw(sleep_ms));
  }
};

}  // namespace sennit::night
