#pragma once

#include <algorithm>
#include <cstdint>

#include "base/random.hpp"
#include "reliable/loss/ack_latency.hpp"
#include "reliable/loss/retransmission_budget.hpp"
#include "reliable/loss/rtt_estimator.hpp"
#include "reliable/options.hpp"
#include "sennit/statistics.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable {

/// What all of an endpoint's active sessions know together about the network.
///
/// While nothing is being lost, acknowledgements wait to be piggybacked and timers are slack, which saves packets. For
/// a while after any loss the end of every transmission is acknowledged promptly and probed early, which saves time.
class NetworkEstimates {
 public:
  /// How much longer an answer may take that was not asked for promptly.
  static constexpr Duration kDelayedAckWait = wire::kMaxAckDelay * 5 / 2;
  static constexpr double kHighRandomLoss = 0.1;

  NetworkEstimates(Statistics& statistics, std::uint64_t seed) : statistics(statistics), random(seed) {}

  void saw_loss() {
    lossy_until_packet_ = packets() + kPacketsOfRecentLoss;
    ack_latency.lost();
  }
  bool lossy() const { return packets() < lossy_until_packet_; }

  /// Something other than an answer suggests that peers are this late: a packet has waited so long for us to read it,
  /// or a first packet to a peer is still unanswered. Until a loss is seen that is believed, with as much again to
  /// spare, so that an endpoint which has just started need not let each of its timers fire in vain.
  void suspect_lateness(Duration wait) {
    const Duration lateness = 2 * (wait - kDelayedAckWait);
    if (lateness > ack_latency.allowance() && !lossy()) ack_latency.answered(lateness, false);
  }

  /// The part of the allowance that only waiting for cores explains. A busy network alone accounts for the rest.
  Duration wait_for_cores() const { return std::max(ack_latency.allowance() - kDelayedAckWait, Duration::zero()); }

  Statistics& statistics;
  Random random;
  RttEstimator typical_rtt;
  Duration min_rtt = kForever;
  AckLatency ack_latency;
  RetransmissionBudget retransmission_budget;
  bool high_random_loss = false;  ///< So much is lost at random that a dozen losses in a row are to be expected.
  std::optional<FixedPolicy> fixed_policy;

 private:
  static constexpr std::uint64_t kPacketsOfRecentLoss = 32768;  // journal/tail-loss.md

  std::uint64_t packets() const { return statistics.packets_sent + statistics.packets_received; }

  std::uint64_t lossy_until_packet_ = 0;
};

}  // namespace sennit::reliable
