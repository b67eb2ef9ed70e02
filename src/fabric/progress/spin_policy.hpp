// What a waiting caller does when a pass has found nothing.
//
// A wake-up costs tens of microseconds in a virtual machine, so a rank with a core to itself spins through the gaps of
// a lock-step job. Waits that run long anyway shrink that allowance, so that an idle process costs nothing. A spinner
// offers its core now and then. If anybody takes it, it offers it at every turn: passing a core round is cheaper than
// waking each other, and leaves the kernel free to move one of them. It sleeps once that has long brought nothing.
// See journal/waiting.md.
//
// On a crowded core an offer lasts until all others have had their turn, which can take seconds, while a sleeper gets
// the core at once. So the library's own threads make no offers. See journal/crowded-cores.md.
//
// A caller that naps between its calls, and has long had no traffic, offers its core too. Enough such callers fill a
// machine, and would leave a process with work no more than each of them gets (journal/bugs/slow_root_is_given_up.md).
#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "sennit/time.hpp"

namespace sennit::fabric {

class SpinPolicy {
 public:
  enum class Step { spin, relax, offer_core, sleep };

  void wait_began(Time now) {
    began_ = now;
    spin_until_ = now + allowance_;
    saw_traffic(now, Duration::zero());
  }
  /// Makes the next wait sleep as soon as it finds nothing.
  void forgo_allowance() { allowance_ = Duration::zero(); }
  Time began() const { return began_; }
  /// Call when something arrives that is not what the caller waits for. Spinning goes on for `likely_for`, since more
  /// may follow.
  void saw_traffic(Time now, Duration likely_for = kAfterTraffic) {
    spin_until_ = std::max(spin_until_, now + likely_for);
    quiet_since_ = now;
    next_offer_ = now + kOfferInterval;
    fruitless_offers_ = 0;
  }
  Step next_step(Time now) const;
  /// Call after yielding the core at `from` and getting it back at `now`. How long that took shows whether another
  /// thread wants it.
  void offered_core(Time from, Time now);
  void wait_ended(Time now, bool satisfied) {
    allowance_ = satisfied && now - began_ < 2 * kLongestSpin ? kLongestSpin : allowance_ / 8;
  }

  /// Says what to do after a poll that began at `now` and found nothing. Only a caller that polls in a tight loop
  /// pauses or yields.
  Step polled_in_vain(Time now) {
    if (is_in_tight_loop(now)) return waking_step(now);
    saw_traffic(now, Duration::zero());
    return Step::spin;
  }
  bool is_in_tight_loop(Time now) const { return now - poll_ended_ <= kTightLoop; }
  void poll_ended(Time now) { poll_ended_ = now; }
  /// Call when a poll finds work, so that the next does not count as part of a tight loop however soon it comes.
  void poll_found_work() { poll_ended_ = Time{}; }

  /// Whether a caller that leaves with nothing should offer its core, because the domain has been quiet since
  /// `busy_until` and the thread has lately slept. One that computes between its calls keeps its core.
  bool naps_in_vain(Time now, Time busy_until) {
    if (now < std::max(busy_until + kLongestSpin, next_look_for_naps_)) return false;
    next_look_for_naps_ = now + kNapInterval;
    return thread_has_slept();
  }

  /// Tells the processor that this is a spin, which it then leaves sooner.
  static void pause() {
#ifdef __x86_64__
    __builtin_ia32_pause();
#endif
  }
  /// Idles for about a microsecond in a way that leaves the core's units to its other hardware thread.
  static void relax();

 private:
  Step waking_step(Time now) const;
  /// Whether the calling thread has blocked since it last asked.
  static bool thread_has_slept();

  static constexpr Duration kLongestSpin = std::chrono::milliseconds(20);
  static constexpr Duration kAfterTraffic = std::chrono::microseconds(100);
  static constexpr Duration kOfferInterval = std::chrono::microseconds(40);
  static constexpr Duration kRelaxAfter = std::chrono::microseconds(30);  // Beyond a round trip, which it would slow.
  static constexpr Duration kTightLoop = std::chrono::microseconds(1);
  /// An offer can cost a time slice, so a thread that blocks very often keeps its core for this long after each.
  static constexpr Duration kNapInterval = std::chrono::milliseconds(1);

  Duration allowance_ = kLongestSpin;
  Time began_{};
  Time spin_until_{};
  Time quiet_since_{};
  Time poll_ended_{};
  Time next_offer_{};
  Time next_look_for_naps_{};
  /// How often another thread has taken the core that we yielded, since something last arrived.
  int fruitless_offers_ = 0;
  bool shared_ = false;  ///< Whether another thread took the core the last time that we yielded it.
};

}  // namespace sennit::fabric
