// How much later than the network explains an answer may come, because its sender waits for a core.
//
// Where ranks share a core, an answer comes within a millisecond or after hundreds, by the scheduler's whim. No single
// timeout can tell that from a loss, but the endpoint sees afterwards which it was, as in the Eifel algorithms (RFC
// 3522 and 4015). All its timers share one allowance. An answer that comes later than allowed raises it, and every real
// loss lowers it, so needless timeouts stay in proportion to real losses: nearly none where nothing is lost, however
// late the machines are, and quick probes where much is. journal/tail-loss.md has the measurements.
#pragma once

#include <algorithm>

#include "sennit/time.hpp"

namespace sennit::reliable {

class AckLatency {
 public:
  /// Call when an ACK has come `lateness` after its timeout would have expired without any allowance; negative if it
  /// came before. While `lossy`, the allowance at most doubles, so that one straggler does not slow all repairs.
  void answered(Duration lateness, bool lossy) {
    if (lateness <= allowance_) {
      allowance_ -= allowance_ / kAnswersRemembered;
    } else {
      allowance_ = std::min({lateness, lossy ? 2 * allowance_ + kLeastStep : kLongest, kLongest});
    }
  }
  void lost() { allowance_ -= allowance_ / kLossesRemembered; }

  /// The time to add to each probe timeout because ACKs have been late. Zero on machines that keep up.
  Duration allowance() const { return allowance_; }

 private:
  /// The largest allowance. A longer one would be pointless, since a keepalive is then due anyway.
  static constexpr Duration kLongest = std::chrono::milliseconds(400);
  static constexpr Duration kLeastStep = std::chrono::microseconds(30);
  static constexpr int kAnswersRemembered = 256;
  static constexpr int kLossesRemembered = 4;

  Duration allowance_{};
};

}  // namespace sennit::reliable
