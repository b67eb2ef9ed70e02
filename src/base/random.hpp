#pragma once

#include <cstdint>

#include "base/assert.hpp"
#include "sennit/time.hpp"

namespace sennit {

/// Scrambles a number so that every input bit reaches every output bit (the SplitMix64 finaliser). Not a secret.
constexpr std::uint64_t mix(std::uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

/// Seeded, repeatable and the same everywhere. For jitter and simulation, never for secrets.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(mix(seed)) {}

  std::uint64_t next() { return mix(state_ += 0x9e3779b97f4a7c15); }
  /// A random number from 0 up to but not including `bound`, or 0 if `bound` is 0.
  std::uint64_t below(std::uint64_t bound) {
    return static_cast<std::uint64_t>((static_cast<__uint128_t>(next()) * bound) >> 64);
  }
  /// A random number from 0 up to but not including 1.
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double probability) { return fraction() < probability; }
  Duration between(Duration least, Duration most) {
    SENNIT_ASSERT(least <= most);
    return least + Duration(below((most - least).count() + 1));
  }

 private:
  std::uint64_t state_;
};

}  // namespace sennit
