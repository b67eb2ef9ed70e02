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
    send_all,         ///< Send everything now, because the application is idle or will be away for long.
    hold_acks,        ///< Send data, but hold acknowledgements and delivery ACKs to piggyback them on later data.
    hold_everything,  ///< Send nothing yet, because more posts are expected at once.
  };

  void polling(Time now) { absence_.polling(now); }
  void caller_left(Time now) { absence_.left(now); }

  /// Decides what to hold when the application is about to get control back. `sends` is the number of system calls that
  /// sending everything would take.
  Plan leaving(const CallerState& state, Moment moment, std::size_t sends, Time now);
  /// Decides what to hold while the application waits in the library. ACKs are held only while it is `occupied` with
  /// reading or with bulk.
  Plan waiting(bool occupied) {
    posts_held_ = 0;
    return occupied ? Plan::hold_acks : Plan::send_all;
  }

 private:
  AbsenceEstimator absence_;
  /// `CallerState::posted_bytes` at the last call of `leaving`, from which newly posted bytes are counted.
  std::uint64_t posted_bytes_ = 0;

  // The run of posts that is being held.
  std::size_t posts_held_ = 0;
  std::uint64_t bytes_held_ = 0;
  Time first_post_at_{};
};

/// Bounds how long one session's acknowledgements are held back to share a packet with later data.
class AckHold {
 public:
  /// Notes that an acknowledgement is being held back from now on, unless an earlier one already is.
  void begin(Time now) { since_ = std::min(since_, now); }
  Duration age(Time now) const { return now - since_; }
  void end() { since_ = kNever; }
  bool may_last(Time now) const { return now - since_ < Coalescing::kLongestHold; }

 private:
  Time since_ = kNever;  ///< When the oldest unsent acknowledgement was first held back, or `kNever` if none is.
};

}  // namespace sennit::reliable
