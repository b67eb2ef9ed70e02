#pragma once

#include <cstdint>

#include "wire/packet.hpp"

namespace sennit::reliable {

/// How long a peer's packets wait in queues on their way here. The two clocks share no origin, so it compares each
/// packet's transit with the shortest seen, and lets that rise a little faster than clocks drift apart.
class QueueGauge {
 public:
  Duration measure(wire::Stamp sent, Time arrived) {
    const auto transit = static_cast<std::uint32_t>(wire::stamp_of(arrived) - sent);
    const auto period = static_cast<std::uint32_t>(arrived.time_since_epoch() / kPeriod) + 1;
    const std::uint32_t periods = period + 1 == period_ ? 0 : period - period_;  // Arrival times may step back.
    const auto excess = static_cast<std::int32_t>(transit - shortest_) - std::int64_t{periods};
    const bool known = period_ != 0 && periods < kForgetAfterPeriods && excess > 0;
    shortest_ = known ? shortest_ + periods : transit;
    period_ += periods;
    return known ? excess * wire::kTick : Duration::zero();
  }

 private:
  /// One tick in each period is 122 parts in a million.
  static constexpr Duration kPeriod = wire::kTick * 8192;
  static constexpr std::uint32_t kForgetAfterPeriods = 1 << 16;

  std::uint32_t shortest_ = 0;  ///< In wrapping ticks.
  std::uint32_t period_ = 0;    ///< Of the last measurement; 0 before the first.
};

}  // namespace sennit::reliable
