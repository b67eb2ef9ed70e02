#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "sennit/time.hpp"

namespace sennit::night {

/// Readings of counters that only grow. It tells afterwards how much they grew between any two times.
template <std::size_t Counters>
class Meter {
 public:
  using Reading = std::array<double, Counters>;
  /// At this many, every second reading is dropped.
  static constexpr std::size_t kMostReadings = 1 << 14;

  void add(Time time, const Reading& reading) {
    if (readings_.size() == kMostReadings) {
      for (std::size_t index = 0; index < kMostReadings / 2; ++index) readings_[index] = readings_[2 * index];
      readings_.resize(kMostReadings / 2);
    }
    readings_.push_back({time, reading});
  }

  /// Takes the counters to grow evenly between two readings, and not at all before the first or after the last.
  Reading between(Time from, Time to) const {
    Reading growth = at(to);
    std::ranges::transform(growth, at(from), growth.begin(), std::minus());
    return growth;
  }

 private:
  struct Timed {
    Time time;
    Reading reading;
  };

  Reading at(Time time) const {
    if (readings_.empty()) return {};
    const auto after = std::ranges::upper_bound(readings_, time, {}, &Timed::time);
    if (after == readings_.begin()) return after->reading;
    const Timed& before = after[-1];
    if (after == readings_.end()) return before.reading;
    const double share = to_seconds(time - before.time) / to_seconds(after->time - before.time);
    Reading reading;
    std::ranges::transform(before.reading, after->reading, reading.begin(),
                           [&](double first, double second) { return first + share * (second - first); });
    return reading;
  }

  std::vector<Timed> readings_;
};

}  // namespace sennit::night
