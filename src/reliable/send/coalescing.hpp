#pragma once

#include <cstdint>

#include "reliable/send/post_batch.hpp"
#include "transport/transport.hpp"

namespace sennit::reliable {

/// Decides for one active session what is worth holding back for a moment, because a packet costs microseconds of
/// kernel time whatever it carries. Three things are: an acknowledgement that nobody is blocked on; a delivery ACK, if
/// this peer's messages have lately drawn an immediate reply that it can ride on; and the second and later messages of
/// a run of posts. A lone message never waits, and nothing does once the caller has time on its hands.
class Coalescing {
 public:
  static constexpr Duration kLongestHold = std::chrono::microseconds(100);

  /// `burst_bytes` is as much as one system call can take.
  bool holds(const Backlog& backlog, Moment moment, const PostBatch& run, std::size_t burst_bytes, Time now) {
    const bool held_before = held_since_ != kNever;
    if (!held_before) held_since_ = now;
    learn(backlog, moment, held_before, now);
    if (moment == Moment::waiting || now - held_since_ >= kLongestHold) return false;
    if (backlog.bytes == 0) return true;
    if (backlog.only_delivery_acks && prompt_replies_ >= kRepliesToTrust) return true;
    return moment == Moment::posting && run.extend(latest_post_, now) && backlog.bytes < burst_bytes;
  }

  void sent() { held_since_ = kNever; }
  Time held_since() const { return held_since_; }

 private:
  static constexpr Duration kPromptReply = std::chrono::microseconds(30);
  static constexpr std::uint8_t kRepliesToTrust = 2;

  void learn(const Backlog& backlog, Moment moment, bool held_before, Time now) {
    if (backlog.bytes == 0) return;
    if (backlog.only_delivery_acks) {
      const bool no_reply_came = delivery_ack_at_ != kNever && (!held_before || moment == Moment::waiting);
      if (no_reply_came) prompt_replies_ = 0;
      if (!held_before || delivery_ack_at_ == kNever) delivery_ack_at_ = now;
    } else if (delivery_ack_at_ != kNever) {
      const bool prompt = moment == Moment::posting && now - delivery_ack_at_ < kPromptReply;
      prompt_replies_ = prompt ? prompt_replies_ + (prompt_replies_ < kRepliesToTrust ? 1 : 0) : 0;
      delivery_ack_at_ = kNever;
    }
  }

  Time held_since_ = kNever;
  Time delivery_ack_at_ = kNever;  ///< When a delivery ACK was ready that no reply has followed yet.
  PostBatch::Latest latest_post_;
  std::uint8_t prompt_replies_ = 0;  ///< In a row.
};

}  // namespace sennit::reliable
