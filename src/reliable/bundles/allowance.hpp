// Decides whether bundles pay, by keeping account of the time that they have saved and lost.
//
// Nobody can know beforehand whether a carrier is about to compute, or a path to drop a bundle. So bundles are used
// while the account is in credit. It also earns a small share of all time, which pays for trying again. Over any span,
// bundles thus lose at most what they save, that share, and one full account.
#pragma once

#include <algorithm>

#include "sennit/time.hpp"

namespace sennit::reliable {

class Allowance {
 public:
  /// What a send costs the kernel before its first byte, at the least. See journal/bundles.md.
  static constexpr Duration kSavedPerSend = std::chrono::microseconds(5);
  /// The most credit, and the most debt. By then a packet has been sent again directly, so a longer delay is no worse.
  static constexpr Duration kLimit = std::chrono::milliseconds(10);
  static constexpr int kTimePerCredit = 32;

  bool holds(Time now) const { return now >= even_at_; }
  /// When the account was, or will be, at zero.
  Time even_at() const { return even_at_; }
  void saved_sends(std::size_t sends) { even_at_ -= static_cast<int>(sends) * kSavedPerSend * kTimePerCredit; }
  /// Call when somebody has waited for a bundle between these times. Waits that overlap count once.
  void waited(Time from, Time to) {
    const Duration wait = std::min(to - std::max(from, counted_until_), kLimit);
    if (wait <= Duration::zero()) return;
    counted_until_ = to;
    pay(wait, to);
  }
  void pay(Duration cost, Time now) {
    const Duration span = kLimit * kTimePerCredit;
    even_at_ = std::min(std::max(even_at_, now - span) + cost * kTimePerCredit, now + span);
  }

 private:
  Time even_at_{};
  Time counted_until_{};
};

}  // namespace sennit::reliable
