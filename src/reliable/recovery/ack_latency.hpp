// How much longer than usual answers are taking, although nothing is lost.
//
// Where ranks share a core, an answer comes within a millisecond or after a hundred, by the scheduler's whim, and a
// smoothed round trip says nothing about the next. Probes sent meanwhile only add to the load. So the endpoint follows
// a high percentile of the time to an answer, and all of its timers allow for it. While packets are being lost a late
// probe costs time too, and the percentile is lower. journal/real-machines.md has the measurements.
#pragma once

#include <algorithm>

#include "sennit/time.hpp"

namespace sennit::reliable {

class AckLatency {
 public:
  static constexpr Duration kLongest = std::chrono::milliseconds(200);

  void answered_after(Duration wait, bool lossy) {
    const int prompt_per_late = lossy ? kPromptPerLateWhenLossy : kPromptPerLate;
    if (wait > percentile_) {
      percentile_ = std::min({percentile_ + percentile_ / kStep, wait, kLongest});
    } else if (percentile_ > kUsual) {
      percentile_ = std::max(percentile_ - percentile_ / (kStep * prompt_per_late), kUsual);
    }
  }

  /// Zero on machines that keep up.
  Duration allowance() const { return percentile_ - kUsual; }

 private:
  static constexpr Duration kUsual = std::chrono::milliseconds(5);  // Timers allow for this much anyway.
  static constexpr int kStep = 4;
  static constexpr int kPromptPerLate = 64;
  static constexpr int kPromptPerLateWhenLossy = 4;

  Duration percentile_ = kUsual;
};

}  // namespace sennit::reliable
