#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>

#include "sennit/time.hpp"

namespace sennit::reliable {

/// A queue counts as short beside a wait for a core that is this many times as long.
inline constexpr int kQueuesInLag = 4;
/// And beside a round trip that is this many times as long.
inline constexpr int kQueuesInRtt = 32;

/// What a run of packets that arrived together from one sender shows about the path.
struct CongestionSample {
  std::size_t packets = 0;
  /// The packets of a whole burst, if the run is likely to be part of one. A loss cuts a burst into short runs.
  std::size_t burst_packets = 0;
  std::size_t new_bytes = 0;
  /// The packets that were first transmissions and advanced the stream's highest offset. Only the loss of such a packet
  /// shows as a new gap.
  std::size_t leading = 0;
  std::size_t missing = 0;      ///< The packets that are missing in the gaps which this run has revealed.
  std::size_t gaps = 0;         ///< How many those gaps are.
  std::size_t longest_gap = 0;  ///< The most packets that are missing in a row in those gaps.
  /// Those of the gaps that are shorter than a full packet. Each counts as one missing, but may hide several.
  std::size_t short_gaps = 0;
  double random_loss = 0;
  /// The retransmissions that repaired the end of the stream before any gap had shown its loss.
  std::size_t repaired_tails = 0;
  /// How long the run waited in the network's queues. Empty until the session has its first RTT sample.
  std::optional<Duration> queueing_delay;
  /// The age of our bytes that the run acknowledges, if the peer is still taking in their burst. A burst has one
  /// timestamp, so no RTT sample shows the queue that it makes.
  Duration burst_delay{};
  Duration min_rtt = kForever;  ///< The shortest round trip that the endpoint has seen to any peer.
  Duration lag{};  ///< How long ACKs are being delayed because processes, here or at the peers, wait for a core.
  /// Whether a retransmission filled a gap, which proves that the gap was loss and not reordering.
  bool filled_gap = false;
  bool ecn_marked = false;
  bool local = false;         ///< Whether the sender is on this machine.
  bool more_to_come = false;  ///< Whether the sender is known to have more than has arrived.
  Duration path_rtt{};        ///< The shortest round trip to this sender, or 0 if none is known.
  /// Whether the queue that all of this machine's packets share was long, for its size, when the run came.
  bool met_common_queue = false;
  bool at_least_rate = false;   ///< Whether the machine's pacer can slow down no further.
  bool has_own_losses = false;  ///< Whether the sender loses far more than the others, so that its losses are left out.

  void forget_losses() { leading = missing = gaps = short_gaps = longest_gap = repaired_tails = 0; }
  /// A run that took this much longer than it could have met a queue. Its packets also wait for each other.
  Duration noticeable_delay() const {
    return std::max<Duration>(std::chrono::microseconds(50 + 5 * std::max(packets, burst_packets)),
                              path_rtt / kQueuesInRtt);
  }
};

}  // namespace sennit::reliable
