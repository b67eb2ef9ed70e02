// The timer that notices a missing answer, after the probe timeout of RFC 9002, section 6.2. On expiry its owner sends
// one small probe, never a window of data, and the answer shows what was lost.
//
// It departs from the RFC in backing off by a factor of 1.41 and only up to 50 ms. At 30% loss half of all tries fail,
// so doubling would make the mean wait grow without bound. Protecting a busy peer is not this timer's task: every probe
// needs the consent of the `ProbePacer`, and one that is refused is postponed. The jitter keeps a thousand senders
// that lost a packet in the same instant from trying again in the same instant.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/assert.hpp"
#include "base/random.hpp"
#include "sennit/time.hpp"

namespace sennit::reliable {

class ProbeTimeout {
 public:
  /// Starts the timer. It waits for `first_wait`, backed off by the expiries since the last answer, plus up to half as
  /// much again at random, plus the `allowance` for late ACKs.
  void start(Time now, Duration first_wait, Duration allowance, Random& random) {
    Duration wait = first_wait;
    if (level_ == 0 && postponed_ == 0) {
      since_ = now;
    } else {
      wait = std::max(first_wait, std::min(first_wait * ((2 + level_ % 2) << (level_ / 2)) / 2, kLongest));
    }
    allowance_ = allowance;
    deadline_ = now + random.between(wait, wait + wait / 2) + allowance;
  }
  /// Extends a running timer, if the allowance for late ACKs has grown since it was started.
  void allow(Duration allowance) {
    if (allowance <= allowance_) return;
    deadline_ += allowance - allowance_;
    allowance_ = allowance;
  }
  void stop() { deadline_ = kNever; }
  void answered() { level_ = postponed_ = 0; }

  /// If the deadline has passed, stops the timer and returns true. The next wait is longer.
  bool expire(Time now) {
    if (now < deadline_) return false;
    stop();
    if (level_ != kHighestLevel) ++level_;
    return true;
  }
  /// Puts off a timer that is due but may not probe yet, by up to a quarter of the time that it has waited.
  void postpone(Time now, Random& random) {
    SENNIT_ASSERT(deadline_ <= now);
    postponed_ = 1;
    const Duration most = std::min((now - since_) / 4, kLongest);
    deadline_ = now + random.between(most / 2, most);
  }

  bool running() const { return deadline_ != kNever; }
  Time deadline() const { return deadline_; }
  /// When the timer was first started for what is still unanswered. Once it has come due, only an answer moves this.
  Time since() const { return since_; }
  /// The back-off level: how often the timer has expired since the last answer.
  int level() const { return level_; }

 private:
  static constexpr Duration kLongest = std::chrono::milliseconds(50);
  static constexpr int kHighestLevel = 28;

  Time deadline_ = kNever;
  Time since_{};
  Duration allowance_{};
  std::uint8_t level_ = 0;
  /// 1 if a probe has been refused since the last answer. As a byte beside `level_`, it is tested along with that.
  std::uint8_t postponed_ = 0;
};

}  // namespace sennit::reliable
