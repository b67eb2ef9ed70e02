#pragma once

#include <algorithm>
#include <cstdint>

#include "base/random.hpp"
#include "reliable/options.hpp"
#include "reliable/recovery/ack_latency.hpp"
#include "reliable/recovery/rtt_estimator.hpp"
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

  void saw_loss() { lossy_until_packet_ = packets() + kPacketsOfRecentLoss; }
  bool lossy() const { return packets() < lossy_until_packet_; }

  /// A peer that was asked for a prompt answer took this long to get round to it.
  void saw_answer_held(Duration held) {
    typical_hold_ += (std::min(held, 4 * typical_hold_ + kHoldStep) - typical_hold_) / 16;
  }
  /// Probing a peer that is merely busy makes it busier, so timers allow this much beyond the round trip.
  Duration time_to_answer() const { return allowance_for(std::max(typical_hold_ * 3 / 2, ack_latency.allowance())); }
  /// How much of a delay that was seen before a timer allows for. While packets are being lost it is little: what was
  /// learnt in a busy phase of a job outlasts it, and then all ranks idle while one waits for its timer.
  Duration allowance_for(Duration delay) const { return lossy() ? std::min(delay, kMostAllowanceAmidLoss) : delay; }

  Statistics& statistics;
  Random random;
  RttEstimator typical_rtt;
  Duration min_rtt = kForever;
  AckLatency ack_latency;
  bool high_random_loss = false;  ///< So much is lost at random that a dozen losses in a row are to be expected.
  std::optional<FixedPolicy> fixed_policy;

 private:
  static constexpr std::uint64_t kPacketsOfRecentLoss = 32768;  // journal/tail-loss.md

  static constexpr Duration kMostAllowanceAmidLoss = std::chrono::milliseconds(20);  // journal/rate-contract.md
  static constexpr Duration kHoldStep = std::chrono::microseconds(100);              // One long pause says little.

  std::uint64_t packets() const { return statistics.packets_sent + statistics.packets_received; }

  std::uint64_t lossy_until_packet_ = 0;
  Duration typical_hold_{};
};

}  // namespace sennit::reliable
