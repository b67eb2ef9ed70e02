#pragma once

#include <algorithm>

#include "sennit/time.hpp"

namespace sennit::reliable {

/// The smoothed round trip through the network alone: the time that either side sat on a packet is left out.
/// The gains are those of RFC 6298. Unlike in RFC 9002, section 6.2.1, the probe timeout adds twice RTTVAR, not four
/// times, and the caller adds the ACK delay.
class RttEstimator {
 public:
  void add(Duration sample) {
    if (!measured_) {
      srtt_ = std::min(sample, 4 * srtt_ + kMostAtFirst);
      rttvar_ = srtt_ / 2;
      measured_ = true;
      return;
    }
    // One packet that was held for seconds says little about the next.
    sample = std::min(sample, 4 * srtt_ + kMostAtFirst / 8);
    rttvar_ += (std::chrono::abs(sample - srtt_) - rttvar_) / 4;
    srtt_ += (sample - srtt_) / 8;
  }

  /// Lets the next sample replace the estimate, if `sample` shows it to be far too high (RFC 6298, end of section 5).
  void forget_if_far_above(Duration sample) { measured_ = measured_ && srtt_ <= 4 * sample; }

  /// Returns a copy that serves as the first guess for another peer, and that its first sample overwrites.
  RttEstimator as_guess() const {
    RttEstimator guess = *this;
    guess.measured_ = false;
    return guess;
  }

  Duration srtt() const { return srtt_; }
  Duration if_measured() const { return measured_ ? srtt_ : Duration::zero(); }
  /// The probe timeout, without the peer's ACK delay: an ACK that takes longer is probably not coming.
  Duration pto() const { return srtt_ + 2 * rttvar_ + kTurnaround; }

 private:
  static constexpr Duration kMostAtFirst = std::chrono::milliseconds(16);
  static constexpr Duration kTurnaround = std::chrono::microseconds(30);

  Duration srtt_ = std::chrono::microseconds(500);
  Duration rttvar_ = std::chrono::microseconds(250);
  bool measured_ = false;
};

}  // namespace sennit::reliable
