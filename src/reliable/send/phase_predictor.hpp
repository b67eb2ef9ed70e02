#pragma once

#include <algorithm>
#include <cstdint>

#include "sennit/time.hpp"

namespace sennit::reliable {

/// Learns whether the caller is in the habit of computing, posting an exchange that has bulk in it, and waiting at
/// once. If so, the small posts that open its next exchange may wait, to share the packets of those that follow.
class PhasePredictor {
 public:
  /// The caller has posted something, after being away for so long.
  void posted(Duration away) {
    if (phase_ == Phase::posting && away > kLongestGap) judge(false);
    if (phase_ == Phase::posting || away < kLeastComputing) return;
    if (phase_ == Phase::sending) judge(had_bulk_);
    phase_ = Phase::computed;
  }
  /// That post has something to send. Returns whether it opens an exchange, to judge by the habit.
  bool opens_exchange() {
    if (phase_ != Phase::computed) return false;
    phase_ = Phase::posting;
    had_bulk_ = false;
    return score_ >= kTrusted;
  }
  /// The caller looks for completions, after being away for so long.
  void looked(Duration away) {
    if (phase_ == Phase::computed) phase_ = Phase::none;
    if (phase_ != Phase::posting) return;
    phase_ = Phase::sending;
    if (away > kLongestGap) judge(false);
  }

  void sent_bulk() { had_bulk_ = true; }
  /// All that was posted has left.
  void caught_up() {
    if (phase_ == Phase::sending) judge(had_bulk_);
  }

 private:
  enum class Phase : std::uint8_t { none, computed, posting, sending };

  // journal/fewer-sends.md
  static constexpr Duration kLeastComputing = std::chrono::microseconds(50);
  static constexpr Duration kLongestGap = std::chrono::microseconds(150);
  static constexpr int kTrusted = 2, kMostScore = 6;

  /// A miss counts double, so a caller that only does so every other time is not trusted.
  void judge(bool was_exchange) {
    score_ = std::clamp(score_ + (was_exchange ? 1 : -2), 0, kMostScore);
    phase_ = Phase::none;
  }

  Phase phase_ = Phase::none;
  bool had_bulk_ = false;
  int score_ = 0;
};

}  // namespace sennit::reliable
