#pragma once

#include <algorithm>

#include "sennit/time.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable {

/// The peer's last long silence, as it bears on one of the two streams. If that stream's data vanishes from then on,
/// the peer has been out of reach since the silence began.
class LastOutage {
 public:
  /// `stuck` is how long the stream had been stuck by then, and `sent` is how much of it is known to have left.
  void ended(Duration length, Duration stuck, wire::Offset sent, Time now) {
    if (length < kLong) return;
    if (stuck > kLong / 2) {
      // Data that has been stuck since the silence before makes one trouble of the two.
      began_ = std::min(now - length, backdate(now - stuck));
    } else if (now > ended_ + kLong / 2) {
      // A peer that wakes answers our old packets first, which ends one silence several times.
      began_ = now - length;
    }
    ended_ = now;
    sent_ = sent;
  }
  /// Once a good deal of data that left after the silence has arrived, a later trouble is a new one.
  void arrived(wire::Offset offset) {
    if (offset > sent_ + kProofBytes) ended_ = {};
  }
  /// When a trouble that shows since `since` really began.
  Time backdate(Time since) const { return since < ended_ + kLong ? std::min(since, began_) : since; }

 private:
  static constexpr Duration kLong = std::chrono::seconds(1);
  static constexpr wire::Offset kProofBytes = 8 << 10;

  Time began_{}, ended_{};
  wire::Offset sent_ = 0;
};

}  // namespace sennit::reliable
