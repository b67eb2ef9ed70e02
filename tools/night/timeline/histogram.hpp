#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <numeric>

#include "sennit/time.hpp"

namespace sennit::night {

/// Durations from 1 µs to over four minutes, to within 5%. Histograms are merged by adding their counts.
struct Histogram {
  static constexpr int kBucketsPerOctave = 8, kOctaves = 28;

  std::array<std::uint64_t, std::size_t{kBucketsPerOctave} * kOctaves> counts{};

  void add(Duration duration) {
    const double octaves = std::log2(std::max(1.0, 1e6 * to_seconds(duration)));
    ++counts[std::min(static_cast<std::size_t>(octaves * kBucketsPerOctave), counts.size() - 1)];
  }

  std::uint64_t total() const { return std::reduce(counts.begin(), counts.end()); }

  /// The time that this share of the durations did not exceed.
  double quantile_seconds(double share) const {
    const double wanted = share * static_cast<double>(total());
    std::size_t bucket = 0;
    for (std::uint64_t seen = counts[0]; static_cast<double>(seen) < wanted;) seen += counts[++bucket];
    return 1e-6 * std::exp2((static_cast<double>(bucket) + 0.5) / kBucketsPerOctave);
  }
};

}  // namespace sennit::night
