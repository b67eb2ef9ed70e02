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
  /// The caller is returning to the application, and only this peer has anything waiting. Returns whether to hold it.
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

  /// Whatever waited is about to be sent.
  void end(Moment moment) {
    if (std::exchange(holding_, false) && moment != Moment::posting) missed();
  }

  void missed() { chances_to_skip_ = kChancesSkippedAfterMiss; }

  /// The caller has come back to poll. A post reads no clock, so this is when a reply is found to have been late. It
  /// takes two in a row to count, because an interrupt can make one late.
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
