#pragma once

#include "sennit/time.hpp"

namespace sennit::reliable {

/// For how long a session's streams have kept advancing: bytes of the peer's have arrived in order, or bytes of ours
/// have been acknowledged. An answer that comes late meanwhile has stood in a queue, and has not crossed an outage.
class StreamProgress {
 public:
  /// Call when either stream advances. After a halt of more than `longest_halt` the count begins again.
  void advanced(Time now, Duration longest_halt) {
    if (now > halts_at_) since_ = now;
    halts_at_ = now + longest_halt;
  }
  /// When the streams began to advance, or `kNever` if they have halted.
  Time since(Time now) const { return now > halts_at_ ? kNever : since_; }

 private:
  Time since_ = kNever;
  Time halts_at_ = Time::min();  ///< When they count as halted, unless they advance again.
};

}  // namespace sennit::reliable
