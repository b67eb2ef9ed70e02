// How long a halted team goes on waiting for replacements once one of its members has had notice.
//
// Restarts and spares get a quarter of a peer timeout, since a rank that recovers can save and leave in order. A
// team that may shrink then does so, for the same reason. After a whole timeout, those with notice leave the team as it
// is, as soon as it does not need their copies.
#pragma once

#include "job/membership/membership.hpp"

namespace sennit::membership {

class NoticeTimer {
 public:
  enum class Step : std::uint8_t { wait, shrink, leave };

  explicit NoticeTimer(Duration peer_timeout) : peer_timeout_(peer_timeout) {}

  /// Call it often while the application waits for one recovery.
  Step step(const Membership& membership, Time now) {
    const std::optional<SlotSet> staying = membership.staying_after_notice();
    if (std::exchange(staying_, staying) != staying || !staying) since_ = now;
    if (staying && now - since_ >= peer_timeout_) return Step::leave;
    return now - since_ >= peer_timeout_ / 4 ? Step::shrink : Step::wait;
  }

 private:
  Duration peer_timeout_;
  std::optional<SlotSet> staying_;
  Time since_{};  ///< When `staying_` last changed.
};

}  // namespace sennit::membership
