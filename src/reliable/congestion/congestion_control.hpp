// Congestion control, which runs at the receiver because only the receiver sees an incast (as in Homa and NDP).
//
// One congestion window bounds the bytes on their way to this endpoint from all senders together, and
// receiver_credit.hpp shares it out as grants. Two signals reduce it: an ECN mark (RFC 3168), and a loss that
// `LossClassifier` attributes to a full queue and that a retransmission has confirmed. Random loss reduces nothing.
// Unlike in Swift there is no tight delay target, which would starve beside CUBIC. Queueing delay slows the window's
// growth and says what a loss means, and only tens of milliseconds of it shrink the window, by what arrives that late.
// journal/congestion.md has the measurements.
//
// Invariant: loss and marks reduce the window at most once for each window of data.
#pragma once

#include <cstddef>
#include <utility>

#include "reliable/congestion/congestion_sample.hpp"
#include "reliable/congestion/congestion_window.hpp"
#include "reliable/congestion/lasting_loss.hpp"
#include "reliable/congestion/loss_classifier.hpp"
#include "reliable/congestion/probe_rtt.hpp"
#include "sennit/time.hpp"

namespace sennit::reliable {

class CongestionControl {
 public:
  /// `most_bytes` is what the provider's receive queue can hold.
  CongestionControl(std::size_t packet_bytes, std::size_t most_bytes) : cwnd_(packet_bytes, most_bytes) {}

  /// Takes in a sample, and returns whether the window was reduced. `suspects_overflow` is a flag of the sender's
  /// stream. It is set here when a gap looks like a full queue, and cleared when a retransmission confirms that loss.
  bool on_arrival(const CongestionSample& sample, bool incast, bool& suspects_overflow, Time now);

  /// Call when the losses so far have turned out to be one sender's. The window returns to slow start.
  void forget_losses();
 void refresh() { classifier_ = {}; }

  /// Whether a packet since the last call has shown that this machine is sent far more than it can take.
  bool take_overload() { return std::exchange(saw_overload_, false); }
  /// Whether the last sample bore an ECN mark or confirmed an overflow, even if the window was not reduced again.
  bool saw_congestion() const { return saw_congestion_; }
  /// Whether the last sample showed that random loss has risen, so that recent reductions were probably needless.
  bool misjudged_loss() const { return misjudged_loss_; }
  CongestionWindow& cwnd() { return cwnd_; }
  double random_loss() const { return classifier_.random_loss(); }

 private:
  CongestionWindow cwnd_;
  LossClassifier classifier_;
  LastingLoss lasting_loss_;
  ProbeRtt probe_rtt_;
  /// The minimum RTT when `classifier_` was last reset. It is reset again when a much shorter RTT is seen.
  Duration baseline_ = kForever;
  /// Whether the latest packets whose queueing delay was known had waited at a bottleneck.
  bool queue_stands_ = false;
Duration mean_wait_{}; double share_ = 0;
  bool loss_proved_random_ = false;
  bool saw_congestion_ = false;
  bool misjudged_loss_ = false;
  bool saw_overload_ = false;  ///< What `take_overload` will return.
};

}  // namespace sennit::reliable
