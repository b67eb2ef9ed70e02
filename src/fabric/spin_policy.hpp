// How long a waiting caller spins before it sleeps.
//
// A wake-up costs tens of microseconds in a virtual machine, so a rank with a core to itself spins through the gaps of
// a lock-step job. Two things cut that short. Waits that run long anyway shrink the allowance, so that an idle process
// costs nothing. And a spinner offers its core now and then: if anybody takes it, the core is crowded, and for a while
// waits sleep at once. See journal/progress.md.
#pragma once

#include <algorithm>
#include <chrono>

#include "sennit/time.hpp"

namespace sennit::fabric {

class SpinPolicy {
 public:
  enum class Step { spin, offer_core, sleep };

  void wait_began(Time now) {
    began_ = now;
    spin_until_ = now + allowance_;
    next_offer_ = now + kOfferInterval;
  }
  /// Something arrived, though not what is waited for. More is likely to follow.
  void saw_traffic(Time now) { spin_until_ = std::max(spin_until_, now + kAfterTraffic); }
  Step next_step(Time now) const {
    if (now >= spin_until_ || now < crowded_until_) return Step::sleep;
    return now < next_offer_ ? Step::spin : Step::offer_core;
  }
  void offered_core(Time now, bool taken);
  void wait_ended(Time now, bool satisfied) {
    allowance_ = satisfied && now - began_ < 4 * kLongestSpin ? kLongestSpin : allowance_ / 8;
  }

  /// Lets other threads of this core run, and returns whether one did.
  static bool offer_core();

 private:
  static constexpr Duration kLongestSpin = std::chrono::milliseconds(4);
  static constexpr Duration kAfterTraffic = std::chrono::microseconds(100);
  static constexpr Duration kOfferInterval = std::chrono::microseconds(20);

  Duration allowance_ = kLongestSpin;
  Time began_{};
  Time spin_until_{};
  Time next_offer_{};
  Time crowded_until_{};
  Duration respite_{};  ///< How long the next taken offer stops the spinning.
};

}  // namespace sennit::fabric
