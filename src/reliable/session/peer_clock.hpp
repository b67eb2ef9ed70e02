// How old a peer's packets can be (P5).
//
// Every packet bears its sender's clock, which has nothing to do with ours. But a packet that answers one of ours was
// sent after that one. This ties one reading of the peer's clock to one of our own, and so bounds the age of every
// other packet from above, as in Cristian's algorithm. No clocks need to agree.
//
// The tightest bound is kept. A peer's clock that is slow, or has stood still, makes its packets look older than they
// are until one of them answers ours. One that is fast would make them look younger, so ours is read as if it ran as
// fast as any can. The bound thus loosens while nothing renews it.
#pragma once

#include <algorithm>
#include <cstdint>

#include "wire/packet.hpp"

namespace sennit::reliable {

/// Two clocks that NTP slews apart as fast as it can differ by one part in so many.
inline constexpr int kPartsPerDrift = 1000;

/// Our own clock as of when packets were read, with the time added for which it stood still while the machine was
/// suspended. Ages are told by this.
class AgeClock {
 public:
  /// Call after packets have been read, before their ages are judged.
  void observe(Duration suspended, Time reached, Time now) {
    reached_ = reached;
    if (suspended == suspended_) return;
    suspended_ = suspended;
    woke_by_ = wire::time_of(wire::timestamp_of(now));
  }
  /// Whether a suspension has been noticed less than `span` ago.
  bool woke_within(Duration span, Time now) const { return suspended_ != Duration::zero() && now - woke_by_ < span; }
  /// By how much the time of the pass was out of date when the packets were read.
  Duration ahead_of(Time now) const { return reached_ - now; }

  Time present(Time now) const { return std::max(now, reached_) + suspended_; }
  /// The least that this clock can have shown at an earlier time.
  Time earliest(Time then) const { return then >= woke_by_ ? then + suspended_ : then; }

 private:
  Duration suspended_{};
  Time woke_by_{};
  Time reached_{};
};

class PeerClock {
 public:
  bool is_known() const { return lead_ != kUnknown; }

  /// Call with the timestamp of a packet that is known to have been sent at our time `earliest` or later.
  void sent_after(wire::Timestamp theirs, Time earliest, Time now, Duration limit) {
    const Duration bound = std::max(now - earliest, Duration::zero());
    if (bound >= limit) return;
    const Duration age = age_of(theirs, now);
    if (bound < age || age <= -limit) tie(theirs, now - bound);
  }

  /// Whether the packet with this timestamp is known to be younger than `limit`.
  bool admits(wire::Timestamp theirs, Time now, Duration limit) {
    const Duration age = age_of(theirs, now);
    // A clock that has leapt so far ahead must answer ours again.
    if (age >= limit || age <= -limit) return false;
    if (age < Duration::zero()) tie(theirs, now);
    return true;
  }

  /// How old a packet that is admitted can be.
  Duration age_of(wire::Timestamp theirs, Time now) const {
    return is_known() ? lead_of(now, theirs) - lead_ : Duration::max();
  }

 private:
  static constexpr Duration kUnknown = Duration::min();

  static Duration lead_of(Time ours, wire::Timestamp theirs) {
    return ours + ours.time_since_epoch() / kPartsPerDrift - wire::time_of(theirs);
  }
  void tie(wire::Timestamp theirs, Time ours) { lead_ = lead_of(ours, theirs); }

  Duration lead_ = kUnknown;  ///< The least by which our clock is ahead of the peer's.
};

}  // namespace sennit::reliable
