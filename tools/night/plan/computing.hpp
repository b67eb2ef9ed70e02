#pragma once

#include <cstdint>

#include "night/options.hpp"
#include "night/plan/prng.hpp"
#include "sennit/time.hpp"

namespace sennit::night {

/// How long a rank computes in a step: 80 µs for each MB give or take a fifth, and one time in 50, 2 to 6 times that.
inline Duration computing_time(const Options& options, int rank, std::uint32_t step) {
  constexpr double kNanosecondsPerByte = 0.08;
  constexpr double kStragglerChance = 0.02;

  Random random(Prng(options.seed)(Draw::computing, step, rank));
  const double factor = random.chance(kStragglerChance) ? 2 + 4 * random.fraction() : 0.8 + 0.4 * random.fraction();
  return Duration(static_cast<Duration::rep>(kNanosecondsPerByte * static_cast<double>(options.step_bytes) * factor));
}

}  // namespace sennit::night
