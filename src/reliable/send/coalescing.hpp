// Decides what may be held back, so that it shares a packet with what follows.
//
// A send costs the kernel about ten microseconds whatever it carries, so an exchange of many messages with few peers
// is far cheaper if each peer's leave together. Nagle's algorithm and Linux's autocorking wait for an event of the
// network to release what they hold. Here the release is the application's next call, which may be a long time coming.
//
// So there is one rule: hold only while the delay that this is expected to cause is less than the time that sending
// each thing at once would have taken. The caller would have spent that time in the kernel anyway, so the last message
// of a run leaves no later than it would have. Otherwise every small thing that a peer waits for is sent before the
// caller leaves, and a post that is likely to be alone never waits. journal/coalescing.md has the measurements.
#pragma once

#include "reliable/send/absence_estimator.hpp"

namespace sennit::reliable {

class Coalescing {
 public:
  static constexpr Duration kLongestHold = AbsenceEstimator::kLongest;

  enum class Plan : std::uint8_t {
    send_all,         ///< The caller is idle, or is leaving for long.
    hold_acks,        ///< Send data, but hold acknowledgements and delivery ACKs to piggyback them on later data.
    hold_everything,  ///< More posts are coming.
  };

  void polling(Time now) { absence_.polling(now); }
  void caller_left(Time now) { absence_.left(now); }

  /// For a caller that is about to leave. `sends` is how many it would take to send all that is ready or held.
  Plan leaving(const CallerState& state, Moment moment, std::size_t sends, Time now);
  /// For a caller that stays. While it is `occupied` with reading or with bulk, more is likely to join an ACK.
  Plan waiting(bool occupied) {
    posts_held_ = 0;
    return occupied ? Plan::hold_acks : Plan::send_all;
  }

 private:
  AbsenceEstimator absence_;
  std::uint64_t posted_bytes_ = 0;  ///< As `CallerState` last gave it.

  // The run of posts that is being held.
  std::size_t posts_held_ = 0;
  std::uint64_t bytes_held_ = 0;
  Time first_post_at_{};
};

/// Bounds how long one session's acknowledgements are held back to share a packet with later data.
class AckHold {
 public:
  /// Starts the clock, unless it is running.
  void begin(Time now) { since_ = std::min(since_, now); }
  void end() { since_ = kNever; }
  bool may_last(Time now) const { return now - since_ < Coalescing::kLongestHold; }

 private:
  Time since_ = kNever;  ///< When the oldest unsent acknowledgement was first held back, or `kNever` if none is.
};

}  // namespace sennit::reliable
