// Congestion control, which runs at the receiver because only the receiver sees an incast (as in Homa and NDP).
//
// One congestion window bounds the bytes on their way to this endpoint from all senders together, and
// receiver_credit.hpp shares it out as grants. Two signals reduce it: an ECN mark (RFC 3168), and a loss that
// `LossClassifier` attributes to a full queue and that a retransmission has confirmed. Random loss reduces nothing.
// Unlike Swift, queueing delay alone reduces nothing either, since a delay target starves beside CUBIC; it only slows
// the window's growth and says what a loss means. journal/congestion.md has the measurements.
//
// Invariant: the window is reduced at most once for each window of data, whichever signals arrive.
#pragma once

#include <cstddef>
#include <optional>

#include "reliable/congestion/congestion_window.hpp"
#include "reliable/congestion/loss_classifier.hpp"
#include "reliable/congestion/probe_rtt.hpp"
#include "sennit/time.hpp"

namespace sennit::reliable {

/// What a run of packets that arrived together from one sender shows about the path.
struct CongestionSample {
  std::size_t packets = 0;
  std::size_t new_bytes = 0;
  std::size_t leading = 0;      ///< First copies at the front of the stream. Only their loss shows as a new gap.
  std::size_t missing = 0;      ///< Packets in the gaps that are new.
  std::size_t longest_gap = 0;  ///< In packets.
  std::optional<Duration> queueing_delay;  ///< Not known until the sender's first RTT sample.
  Duration min_rtt = kForever;             ///< Over all of the endpoint's paths.
  Duration lag{};                          ///< How long answers wait for processors, at either end.
  bool filled_gap = false;                 ///< A retransmission came, so an earlier gap was loss and not reordering.
  bool ecn_marked = false;
};

class CongestionControl {
 public:
  /// `most_bytes` is what the provider's receive queue can hold.
  CongestionControl(std::size_t packet_bytes, std::size_t most_bytes) : cwnd_(packet_bytes, most_bytes) {}

  /// Returns whether the window was reduced. `suspects_overflow` belongs to the sender's stream: it is set while a gap
  /// there looks like a full queue, and has yet to prove to be loss.
  bool on_arrival(const CongestionSample& sample, bool incast, bool& suspects_overflow, Time now);

  CongestionWindow& cwnd() { return cwnd_; }
  double random_loss() const { return classifier_.random_loss(); }

 private:
  CongestionWindow cwnd_;
  LossClassifier classifier_;
  ProbeRtt probe_rtt_;
  Duration baseline_ = kForever;  ///< The minimum RTT under which the classifier has learned what it knows.
  bool queue_stands_ = false;     ///< The last packets whose delay was known had met a bottleneck.
};

}  // namespace sennit::reliable
