// Piggybacking of a delivery ACK that its sender is waiting for. The ACK and a prompt reply cost one cache line between
// them if they go together, so a lone ACK is held while the application looks at the message. If no reply follows, the
// ACK is late, at worst until the progress thread takes over. So only an endpoint that has sent many ACKs holds one,
// and it stops for a while after each miss. TCP's ping-pong mode makes the same guess.
#pragma once

#include <cstdint>
#include <utility>

#include "transport/transport.hpp"

namespace sennit::shm {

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
    if (std::exchange(holding_, false) && moment != Moment::posting) chances_to_skip_ = kChancesSkippedAfterMiss;
  }

 private:
  static constexpr std::size_t kLoneDeliveryAckBytes = 8;
  static constexpr std::uint32_t kChancesSkippedAfterMiss = 256;

  std::uint32_t chances_to_skip_ = kChancesSkippedAfterMiss;
  bool holding_ = false;
};

}  // namespace sennit::shm
