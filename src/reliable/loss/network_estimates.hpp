#pragma once

#include <algorithm>
#include <cstdint>

#include "base/duration_counts.hpp"
#include "reliable/loss/ack_latency.hpp"
#include "reliable/loss/retransmission_budget.hpp"
#include "reliable/loss/rtt_estimator.hpp"
#include "sennit/statistics.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable {

/// Measures time in packets: it advances by one for each that the endpoint sends or receives.
class PacketClock {
 public:
  explicit PacketClock(const Statistics& statistics) : statistics_(statistics) {}
  std::uint64_t now() const { return statistics_.packets_sent + statistics_.packets_received; }

 private:
  const Statistics& statistics_;
};

/// What all of an endpoint's active sessions know together about the network.
///
/// While nothing is being lost, acknowledgements wait to be piggybacked and timers are slack, which saves packets. For
/// a while after any loss the end of every transmission is acknowledged promptly and probed early, which saves time.
class NetworkEstimates {
 public:
  /// How much longer than a round trip to wait for an ACK that the peer was free to delay.
  static constexpr Duration kDelayedAckWait = wire::kMaxAckDelay * 5 / 2;

  explicit NetworkEstimates(PacketClock clock) : clock_(clock) {}

  /// Call when a packet has been lost, to or from any peer.
  void saw_loss() {
    lossy_until_packet_ = clock_.now() + kPacketsOfRecentLoss;
    ack_latency_.lost();
  }
  /// What `forget_losses_since` needs to go back to this moment.
  std::uint64_t loss_mark() const { return lossy_until_packet_; }
  /// Call when a packet that was taken for lost has come after all.
  void forget_losses_since(std::uint64_t mark) { lossy_until_packet_ = std::min(lossy_until_packet_, mark); }
  /// Whether a packet was lost within the last `kPacketsOfRecentLoss` packets.
  bool lossy() const { return clock_.now() < lossy_until_packet_; }
  /// Takes congestion control's latest estimate of the fraction of packets that are lost at random.
  void set_random_loss(double fraction) { high_random_loss_ = fraction > kHighRandomLoss; }
  /// Whether so many packets are lost at random that a dozen losses in a row are to be expected.
  bool high_random_loss() const { return high_random_loss_; }

  /// Takes an RTT sample of any session.
  void saw_rtt(Duration sample) {
    typical_rtt_.add(sample);
    round_trips_.add(sample);
    lower_min_rtt(sample);
  }
  /// Takes a round trip that may include the peer's own delay, and so says something only about the minimum.
  void lower_min_rtt(Duration round_trip) { min_rtt_ = std::min(min_rtt_, round_trip); }
  /// The smoothed RTT over all peers, which is a new session's first guess.
  const RttEstimator& typical_rtt() const { return typical_rtt_; }
  const DurationCounts& round_trips() const { return round_trips_; }
  /// The shortest round trip ever seen to any peer, or `kForever` before the first.
  Duration min_rtt() const { return min_rtt_; }
  /// Likewise to any other machine. Beside a neighbour's round trip, every path would seem to have a standing queue.
  Duration remote_min_rtt() const { return remote_min_rtt_; }
  void lower_remote_min_rtt(Duration rtt) { remote_min_rtt_ = std::min(remote_min_rtt_, rtt); }

  /// Call when an awaited ACK has come, `lateness` after the time at which it was due, or before it if negative.
  void saw_answer(Duration lateness) { ack_latency_.answered(lateness, lossy()); }
  /// Call when a packet has lain unread here for `wait`, or a first hello has been unanswered for as long. Unless
  /// packets are being lost, that shows busy machines, and raises `ack_allowance` before timers fire in vain.
  void suspect_lateness(Duration wait) {
    const Duration lateness = 2 * (wait - kDelayedAckWait);
    if (lateness > ack_allowance() && !lossy()) ack_latency_.answered(lateness, false);
  }
  /// The time that is added to every probe timeout because ACKs have been arriving late. Zero on idle machines.
  Duration ack_allowance() const { return ack_latency_.allowance(); }
  /// The part of `ack_allowance` that is too long for a busy network, and so is put down to peers waiting for a core.
  Duration wait_for_cores() const { return std::max(ack_allowance() - kDelayedAckWait, Duration::zero()); }

  RetransmissionBudget& retransmission_budget() { return retransmission_budget_; }

 private:
  static constexpr std::uint64_t kPacketsOfRecentLoss = 32768;  // journal/tail-loss.md
  static constexpr double kHighRandomLoss = 0.1;

  PacketClock clock_;
  std::uint64_t lossy_until_packet_ = 0;  ///< The reading of `clock_` at which the latest loss stops being recent.
  bool high_random_loss_ = false;
  RttEstimator typical_rtt_;
  Duration min_rtt_ = kForever;
  Duration remote_min_rtt_ = kForever;
  AckLatency ack_latency_;
  RetransmissionBudget retransmission_budget_;
  DurationCounts round_trips_;
};

}  // namespace sennit::reliable
