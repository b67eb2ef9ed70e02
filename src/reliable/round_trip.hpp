#pragma once

#include <algorithm>

#include "sennit/time.hpp"

namespace sennit::reliable {

/// The smoothed round trip through the network alone: the time that either side sat on a packet is left out.
class RoundTrip {
 public:
  void add(Duration sample) {
    if (!measured_) {
      smoothed_ = std::min(sample, kMostAtFirst);
      variation_ = smoothed_ / 2;
      measured_ = true;
      return;
    }
    // One packet that was held for seconds says little about the next.
    sample = std::min(sample, 4 * smoothed_ + kMostAtFirst / 8);
    variation_ += (std::chrono::abs(sample - smoothed_) - variation_) / 4;
    smoothed_ += (sample - smoothed_) / 8;
  }

  /// A first guess for another path, which its first sample replaces.
  RoundTrip as_guess() const {
    RoundTrip guess = *this;
    guess.measured_ = false;
    return guess;
  }

  /// The peer took this long to answer a greeting. Until the first sample, no answer is expected sooner.
  void greeted_in(Duration wait) { smoothed_ = std::max(smoothed_, std::min(wait, kMostForGreeting)); }

  Duration smoothed() const { return smoothed_; }
  Duration if_measured() const { return measured_ ? smoothed_ : Duration::zero(); }
  /// An answer that takes longer than this is probably not coming.
  Duration overdue() const { return smoothed_ + 2 * variation_ + kTurnaround; }

 private:
  static constexpr Duration kMostAtFirst = std::chrono::milliseconds(16);
  static constexpr Duration kMostForGreeting = std::chrono::milliseconds(200);
  static constexpr Duration kTurnaround = std::chrono::microseconds(30);

  Duration smoothed_ = std::chrono::microseconds(500);
  Duration variation_ = std::chrono::microseconds(250);
  bool measured_ = false;
};

}  // namespace sennit::reliable
