// How long packets wait in this process's socket because it is short of processor time.
//
// One long wait shows only a pause, and so do several if the process keeps up in between. It is *behind* if a packet
// that arrived just after one late read is read late too. The shorter of the two waits is then the lag. As in CoDel
// (RFC 8289), it is a queue that stands, and not one that fills once, which shows overload.
#pragma once

#include <algorithm>

#include "sennit/time.hpp"

namespace sennit {

class ReadLag {
 public:
  /// A shorter wait is put down to the scheduler of a busy machine, and ignored.
  static constexpr Duration kLate = std::chrono::milliseconds(50);

  /// The longest lag is remembered for `memory`, which is the peer timeout.
  explicit ReadLag(Duration memory) : memory_(memory) {}

  /// Call when a packet that `arrived` is read.
  void read(Time arrived, Time now) {
    const Duration wait = now - arrived;
    if (wait <= kLate || arrived < last_late_read_) return;
    const bool stands = arrived - last_late_read_ < kLate;
    const Duration lag = std::min(wait, last_wait_);
    backlog_ = stands && !caught_up_ ? lag : Duration::zero();
    caught_up_ = false;
    last_late_read_ = now;
    last_wait_ = wait;
    if (stands && lag >= at(now)) {
      lag_ = lag;
      until_ = now + memory_;
    }
  }
  /// The longest recent lag, or zero if the process keeps up.
  Duration at(Time now) const { return now < until_ ? lag_ : Duration::zero(); }
  /// Call when nothing is left to read or to send.
  void caught_up() { caught_up_ = true; }
  /// Whether a packet that has just been read stood in a backlog that is long enough to hold the keepalives up. One
  /// long wait for a core is none, nor are any number of them if the process gets through its work in each turn.
  bool is_bottleneck(Time arrived, Time now) const {
    return at(now) != Duration::zero() && std::min(now - arrived, backlog_) > memory_ / 16;
  }

 private:
  Duration memory_;
  Time last_late_read_{};
  Duration last_wait_{};    ///< How long the packet that was read at `last_late_read_` had waited.
  Duration backlog_{};      ///< The lag that it showed, or zero if the process had caught up before.
  bool caught_up_ = false;  ///< Whether it has since.
  Duration lag_{};
  Time until_{};
};

}  // namespace sennit
