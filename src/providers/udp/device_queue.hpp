// When to offer a burst again that the queue of the network device has refused.
//
// The processes of a machine share that queue, so it can be full while each socket's buffer has room. The kernel then
// drops the burst and says ENOBUFS, and nothing tells when there is room again. Tries must be few: each copies the
// whole burst, and one that meets another core's in the queue is dropped without a word. So the gap between tries
// doubles when a retry is refused and halves when one is taken, and is kept from burst to burst.
//
// The same error can also last, as when the neighbour table has no room for one machine or a burst is larger than the
// whole queue. Waiting for that would hold up all other peers, so for a while refused bursts then count as lost.
#pragma once

#include <algorithm>

#include "sennit/time.hpp"

namespace sennit::udp {

class DeviceQueue {
 public:
  bool refusing() const { return refusing_since_ != kNever; }
  Time retry_at() const { return retry_at_; }

  /// Call when the device's queue has refused a burst. Returns whether to offer it again, and not count it as lost.
  bool refused(Time now) {
    if (refusing()) gap_ = std::min(2 * gap_, kLongestGap);
    if (now - kLongestWait > retry_at_) gap_ = kShortestGap;
    refusing_since_ = std::min(refusing_since_, now);
    if (now - refusing_since_ >= kLongestWait) distrusted_until_ = now + 20 * kLongestWait;
    if (now < distrusted_until_) refusing_since_ = kNever;
    retry_at_ = now + gap_;
    return refusing();
  }
  void accepted() {
    if (refusing()) gap_ = std::max(gap_ / 2, kShortestGap);
    refusing_since_ = kNever;
  }

 private:
  static constexpr Duration kLongestWait = std::chrono::milliseconds(250);
  static constexpr Duration kShortestGap = std::chrono::microseconds(20);
  /// With longer gaps a small queue runs empty while everybody waits (journal/paths.md).
  static constexpr Duration kLongestGap = std::chrono::milliseconds(1);

  /// When the burst that is waiting was first refused, or `kNever` if none is.
  Time refusing_since_ = kNever;
  /// The wait after a refusal. It starts afresh once the device has refused nothing for `kLongestWait`.
  Duration gap_ = kShortestGap;
  Time retry_at_{}, distrusted_until_{};
};

}  // namespace sennit::udp
