#pragma once

#include <algorithm>
#include <cstdint>

#include "reliable/recovery/network_estimates.hpp"

namespace sennit::reliable {

/// A timer that waits longer each time it goes unanswered. Its jitter keeps a thousand senders that lost a packet in
/// the same instant from trying again in the same instant.
class Backoff {
 public:
  /// Thousands of senders at this pace must leave a slow receiver time to answer them (journal/gathers.md). A peer that
  /// stays silent for longer is `Liveness`'s to probe.
  static constexpr Duration kLongest = std::chrono::seconds(1);
  /// Where half of all tries may fail, a short lull between two outages must hold enough of them.
  static constexpr Duration kLongestAfterLoss = std::chrono::milliseconds(200);
  /// At this pace, 8,000 senders take a sixth of a machine that spends 60 µs on a packet.
  static constexpr Duration kLongestInCrowd = std::chrono::milliseconds(2500);

  /// At 30% loss half of all tries fail, so doubling would make the mean wait grow without bound. It is for
  /// silence that may be a crowd's doing.
  enum class Growth : std::uint8_t { steady = 0, gentle = 1, doubling = 2, steep = 6 };

  void start(Time now, Duration first_wait, NetworkEstimates& network) {
    const Duration wait = first_wait * ((2 + level_ % 2) << (level_ / 2)) / 2;
    behind_crowd_ = network.crowd_explains(level_ + 1, wait);
    const Duration longest = behind_crowd_                ? kLongestInCrowd
                             : network.very_recent_loss() ? kLongestAfterLoss
                                                          : kLongest;
    start_about(now, std::min(wait, longest), network.random);
  }
  /// Waits so long, and up to half as long again, however often it has expired.
  void start_about(Time now, Duration wait, Random& random) { deadline_ = now + random.between(wait, wait + wait / 2); }
  void start_exactly(Time deadline) { deadline_ = deadline; }
  void stop() { deadline_ = kNever; }
  void answered() { level_ = 0; }

  /// If the deadline has passed, stops the timer, lengthens the next wait and returns true.
  bool expire(Time now, Growth growth) {
    if (now < deadline_) return false;
    stop();
    level_ = std::min(level_ + static_cast<int>(growth), kHighestLevel);
    return true;
  }

  /// The pace for a timer whose packets may be joining those of a crowd.
  Growth or_steep(Growth usual) const { return behind_crowd_ ? Growth::steep : usual; }

  /// Whether it has gone unanswered in a way that a crowd explains.
  bool behind_crowd() const { return behind_crowd_ && level_ != 0 && running(); }
  bool running() const { return deadline_ != kNever; }
  Time deadline() const { return deadline_; }
  /// Two levels double the wait.
  int level() const { return level_; }

 private:
  static constexpr int kHighestLevel = 28;

  Time deadline_ = kNever;
  int level_ = 0;
  bool behind_crowd_ = false;
};

}  // namespace sennit::reliable
