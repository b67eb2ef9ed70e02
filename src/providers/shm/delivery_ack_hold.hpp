// Piggybacking of a delivery ACK that its sender is waiting for. The ACK and a prompt reply cost one cache line between
// them if they go together, so a lone ACK is held while the application looks at the message. If no reply follows, the
// ACK is late, at worst until the progress thread takes over. So only an endpoint that has sent many ACKs holds one,
// and it stops for a while after each miss. A reply that comes only after some computing is a miss too, since the peer
// may have been kept from its own. So is a peer that waits for the ACK alone: in an exchange, holding makes the two
// sides take turns. TCP's ping-pong mode makes the same guess.
#pragma once

#include <cstdint>
#include <utility>

#include "transport/transport.hpp"

namespace sennit::shm {

class DeliveryAckHold {
 public:
  /// Returns whether to hold this backlog for a reply. Call it when control returns to the application and only one
  /// peer has anything waiting.
  bool begin(const Backlog& backlog, Time now) {
    if (holding_) return false;
    if (chances_to_skip_ != 0) {
      --chances_to_skip_;
      return false;
    }
    holding_ = backlog.only_delivery_acks && backlog.bytes <= kLoneDeliveryAckBytes;
    if (holding_) reply_due_ = now + kPromptReply;
    return holding_;
  }

  /// Call when whatever was held is about to be sent. Unless a post is sending it, the hold counts as a miss.
  void end(Moment moment) {
    if (std::exchange(holding_, false) && moment != Moment::posting) missed();
  }

  void missed() { chances_to_skip_ = kChancesSkippedAfterMiss; }

  /// Call when the application polls. If it stayed away too long after two holds in a row, that counts as a miss. One
  /// is not enough, because an interrupt can cause it.
  void polled(Time now) {
    if (reply_due_ == kNever) return;
    const bool late = now > std::exchange(reply_due_, kNever);
    if (std::exchange(was_late_, late) && late) missed();
  }

 private:
  static constexpr std::size_t kLoneDeliveryAckBytes = 8;
  static constexpr std::uint32_t kChancesSkippedAfterMiss = 256;
  static constexpr Duration kPromptReply = std::chrono::microseconds(4);  // Several times what holding can save.

  std::uint32_t chances_to_skip_ = kChancesSkippedAfterMiss;
  bool holding_ = false;
  bool was_late_ = false;
  Time reply_due_ = kNever;
};

}  // namespace sennit::shm
