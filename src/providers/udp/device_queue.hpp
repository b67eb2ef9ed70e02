// When to offer a burst again that the queue of the network device has refused.
//
// The processes of a machine share that queue, so it can be full while each socket's buffer has room. The kernel then
// drops the burst and says ENOBUFS, and nothing tells when there is room again. Each try copies the whole burst, so
// tries back off. The same error can also last, as when the neighbour table has no room for one machine or a burst is
// larger than the whole queue. Waiting for that would hold up all other peers, so for a while refused bursts then count
// as lost.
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
    refusing_since_ = std::min(refusing_since_, now);
    const Duration waited = now - refusing_since_;
    if (waited >= kLongestWait) distrusted_until_ = now + 20 * kLongestWait;
    if (now < distrusted_until_) refusing_since_ = kNever;
    retry_at_ = now + std::min(waited / 4, kLongestGap);
    return refusing();
  }
  void accepted() { refusing_since_ = kNever; }

 private:
  static constexpr Duration kLongestWait = std::chrono::milliseconds(250);
  /// The longest wait between two tries. With longer ones, the process that has waited longest would lose every race
  /// for room.
  static constexpr Duration kLongestGap = std::chrono::milliseconds(1);

  Time refusing_since_ = kNever;
  Time retry_at_{}, distrusted_until_{};
};

}  // namespace sennit::udp
