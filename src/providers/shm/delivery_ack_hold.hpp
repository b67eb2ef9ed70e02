#pragma once

#include <cstdint>
#include <utility>

#include "transport/transport.hpp"

namespace sennit::shm {

/// A delivery ACK and a prompt reply cost one cache line between them if they go together. Holding the delivery ACK
/// back is a bet on that reply, which only a busy endpoint makes, and not for a while after losing it.
class DeliveryAckHold {
 public:
  /// The caller is returning to the application, and only this peer has anything waiting. Returns whether to hold it.
  bool begin(const Backlog& backlog) {
    if (holding_) return false;
    if (chances_to_skip_ != 0) {
      --chances_to_skip_;
      return false;
    }
    return holding_ = backlog.only_delivery_acks && backlog.bytes <= kLoneDeliveryAckBytes;
  }

  /// Whatever waited is about to be sent.
  void end(Moment moment) {
    if (std::exchange(holding_, false) && moment != Moment::posting) chances_to_skip_ = kChancesSkippedAfterLoss;
  }

 private:
  static constexpr std::size_t kLoneDeliveryAckBytes = 8;
  static constexpr std::uint32_t kChancesSkippedAfterLoss = 256;

  std::uint32_t chances_to_skip_ = kChancesSkippedAfterLoss;
  bool holding_ = false;
};

}  // namespace sennit::shm
