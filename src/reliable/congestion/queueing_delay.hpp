#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "wire/packet.hpp"

namespace sennit::reliable {

/// Estimates how long one peer's packets wait in queues on their way here, from their one-way delay, as LEDBAT does
/// (RFC 6817). The two clocks share no origin, so each packet's transit time is compared with the shortest possible.
/// Clocks drift, so after a quiet time that baseline is no longer known, and the worst is assumed. RTT samples need no
/// second clock, and correct it. journal/incast.md has the reasons.
///
/// Invariant: a packet that completes a round trip is never said to have waited longer than its RTT exceeds the
/// minimum.
class QueueingDelay {
 public:
  /// Returns the queueing delay of a packet with the peer's timestamp `sent`. `rtt` is its RTT sample, if it gave one.
  Duration measure(wire::Timestamp sent, Time arrived, std::optional<Duration> rtt) {
    const auto transit = static_cast<std::uint32_t>(wire::timestamp_of(arrived) - sent);
    const auto period = static_cast<std::uint16_t>(arrived.time_since_epoch() / kPeriod);
    const auto periods = static_cast<std::uint16_t>(period - period_);
    if (periods != kStepBack) {
      period_ = period;
      shortest_ -= periods * kTicksInStep;
    }
    std::int64_t waited = std::max(signed_ticks(transit - shortest_), 0);
    if (min_rtt_ == kUnknown) waited = 0;
    if (rtt) waited = std::min(waited, excess_of(*rtt, periods == 1));
    shortest_ = transit - static_cast<std::uint32_t>(waited);
    return waited * wire::kTick;
  }

  /// Lowers the minimum RTT to one measured on another path. In an incast, every sample of this one may have met a
  /// queue.
  void presume_min_rtt(Duration rtt) {
    const std::uint32_t before = min_rtt_;
    excess_of(rtt, false);
    shortest_ -= (before - min_rtt_) * kTicksInStep;  // The shortest transit had met that queue too.
  }

  bool has_rtt() const { return min_rtt_ != kUnknown; }
  /// The shortest recent round trip to this peer, or 0 before the first sample.
  Duration min_rtt() const { return min_rtt_ == kUnknown ? Duration::zero() : min_rtt_ * kTicksInStep * wire::kTick; }

 private:
  /// The unit of `min_rtt_`, in ticks of the wire's clock. Clocks may drift by one such step in each `kPeriod` (122
  /// ppm).
  static constexpr std::uint32_t kTicksInStep = 4;
  static constexpr Duration kPeriod = wire::kTick * kTicksInStep * 8192;
  /// The difference in periods when a packet's arrival time lies one period before that of the previous packet.
  static constexpr std::uint16_t kStepBack = 0xffff;
  /// These hold a wait of 8.6 s and a round trip of 4.3 s. No session outlasts more with the default peer timeout.
  static constexpr int kTransitBits = 26, kRttBits = 22;
  static constexpr std::uint32_t kUnknown = (1 << kRttBits) - 1;

  /// The signed difference of two transit times.
  static std::int32_t signed_ticks(std::uint32_t difference) {
    return static_cast<std::int32_t>(difference << (32 - kTransitBits)) >> (32 - kTransitBits);
  }

  /// Updates the minimum RTT with a sample, and returns by how many ticks the sample exceeds it. If `rises`, the
  /// minimum first goes up a step, in case the path has become longer.
  std::int64_t excess_of(Duration rtt, bool rises) {
    const std::int64_t steps = std::min<std::int64_t>(rtt / (wire::kTick * kTicksInStep), kUnknown - 1);
    min_rtt_ = std::min<std::int64_t>(min_rtt_ + rises, steps);
    return rtt / wire::kTick - min_rtt_ * kTicksInStep;
  }

  /// The shortest one-way transit time, including the offset between the two clocks, in ticks that wrap.
  std::uint64_t shortest_ : kTransitBits = 0;
  std::uint64_t period_ : 16 = 0;  ///< The arrival time of the last packet measured, in units of `kPeriod`. It wraps.
  /// The minimum RTT in units of `kTicksInStep` ticks, or `kUnknown` before the first sample.
  std::uint64_t min_rtt_ : kRttBits = kUnknown;
};

}  // namespace sennit::reliable
