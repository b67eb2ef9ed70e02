#pragma once

#include <algorithm>
#include <numeric>
#include <vector>

#include "sennit/time.hpp"

namespace sennit::night {

struct StepSummary {
  Duration wall{}, p50{}, p99{}, slowest{};
  Duration second_half{};  ///< Of the steps. It shows the speed after something that happened in the first.
  std::size_t slowest_step = 0;

  StepSummary() = default;
  /// From at least one step's time.
  explicit StepSummary(std::vector<Duration> times)
      : wall(std::accumulate(times.begin(), times.end(), Duration{})),
        second_half(std::accumulate(times.begin() + std::ssize(times) / 2, times.end(), Duration{})),
        slowest_step(std::ranges::max_element(times) - times.begin()) {
    std::ranges::sort(times);
    p50 = times[(times.size() - 1) / 2];
    p99 = times[(times.size() * 99 - 1) / 100];
    slowest = times.back();
  }
};

}  // namespace sennit::night
