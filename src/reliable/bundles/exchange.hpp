// Keeps the delivery ACKs of an exchange together. A rank that has just sent messages to many peers in bundles is
// likely to get one from each, a few microseconds apart. Answering each as it comes would undo the bundles' gain, and
// so would holding the answers back once all have come, since the peers cannot go on without them.
#pragma once

#include "reliable/bundles/allowance.hpp"
#include "reliable/send/coalescing.hpp"

namespace sennit::reliable {

class Exchange {
 public:
  /// Call when one slice has sent messages to so many peers in bundles.
  void began(std::size_t peers, Time now) {
    peers_ = peers;
    until_ = now + Coalescing::kLongestHold;
  }
  void add(Time now) { began(fresh_ ? 1 : peers_ + 1, now); fresh_ = false; }
  mutable bool fresh_ = true;
  bool is_under_way(Time now) const { return now < until_; }
  /// Whether the ACKs for `peers`, of which the oldest has been `held` for so long, should wait for more. They wait no
  /// longer than the sends would have taken that the bundles have saved.
  bool expects_more(std::size_t peers, Duration held) const {
    return peers < peers_ && held < static_cast<int>(peers_ - 1) * Allowance::kSavedPerSend;
  }

 private:
  std::size_t peers_ = 0;
  Time until_{};
};

}  // namespace sennit::reliable
