#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "sennit/time.hpp"

namespace sennit {

/// A histogram that costs a few instructions to add to. Bucket n has the durations of up to 4^n µs, and the last all
/// that are longer than about a minute.
struct DurationCounts {
  static constexpr std::size_t kBuckets = 15;

  std::array<std::uint64_t, kBuckets> counts{};
  std::uint64_t sum_ns = 0;

  static double bound_seconds(std::size_t bucket) { return static_cast<double>(1ULL << 2 * bucket) / 1e6; }

  void add(Duration duration) {
    const auto nanoseconds = static_cast<std::uint64_t>(std::max<Duration::rep>(duration.count(), 1));
    const std::size_t bits = std::bit_width((nanoseconds - 1) / 1000);
    ++counts[std::min((bits + 1) / 2, kBuckets - 1)];
    sum_ns += nanoseconds;
  }

  DurationCounts& operator+=(const DurationCounts& other) {
    std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
    sum_ns += other.sum_ns;
    return *this;
  }
};

}  // namespace sennit
