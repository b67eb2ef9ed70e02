#pragma once

#include <algorithm>

#include "sennit/time.hpp"

namespace sennit::reliable {

/// The peer's last long silence. If data vanishes from then on, the peer has been out of reach since it began.
class Silence {
 public:
  void ended(Duration length, Time now) {
    if (length < kLong) return;
    // A peer that wakes answers our old packets first, which ends one silence several times.
    if (now > ended_ + kLong / 2) began_ = now - length;
    ended_ = now;
  }
  /// When a trouble that shows since `since` really began.
  Time backdate(Time since) const { return since < ended_ + kLong ? std::min(since, began_) : since; }

 private:
  static constexpr Duration kLong = std::chrono::seconds(1);

  Time began_{}, ended_{};
};

}  // namespace sennit::reliable
