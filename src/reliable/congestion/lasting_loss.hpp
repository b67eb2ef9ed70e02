// Notices heavy loss that slowing down has not ended.
//
// On overloaded cores nearly every packet is a little late. Random loss then looks like a full queue, and no packet
// shows otherwise. But a process that takes in less than the machine's least rate is filling no short queue. If it goes
// on losing heavily, the delays are jitter, and the loss is the path's own. See journal/heavy-loss.md.
#pragma once

#include "reliable/congestion/grant_pacer.hpp"

namespace sennit::reliable {

class LastingLoss {
 public:
  /// Takes in a sample. Returns whether the last period had heavy loss at less than the least rate, and the window
  /// `is_reduced`, as it has been since that period began.
  bool observe(const CongestionSample& sample, bool is_reduced, Time now) {
    if (!is_reduced || began_ == kNever) {
      begin_period(false, now);
    } else if (now - began_ >= kPeriod) {
      const double rate = static_cast<double>(bytes_) / std::chrono::duration<double>(now - began_).count();
      begin_period(rate < GrantPacer::kLeastRate && lost_ * kArrivalsForLoss > arrived_, now);
    }
    bytes_ += sample.new_bytes;
    arrived_ += sample.leading;
    lost_ += sample.missing + sample.repaired_tails;
    return lasts_;
  }

 private:
  /// Many times as long as a crowd of machines needs to find its rate.
  static constexpr Duration kPeriod = std::chrono::milliseconds(100);
  static constexpr std::size_t kArrivalsForLoss = 9;

  void begin_period(bool lasts, Time now) {
    lasts_ = lasts;
    began_ = now;
    bytes_ = arrived_ = lost_ = 0;
  }

  Time began_ = kNever;                 ///< When the present period began.
  std::size_t bytes_ = 0;               ///< Its new bytes.
  std::size_t arrived_ = 0, lost_ = 0;  ///< Its first transmissions.
  bool lasts_ = false;                  ///< The verdict on the period before it.
};

}  // namespace sennit::reliable
