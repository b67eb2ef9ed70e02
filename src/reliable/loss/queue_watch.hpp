#pragma once

#include <algorithm>

#include "sennit/address.hpp"
#include "sennit/time.hpp"

namespace sennit {

/// How long packets now wait in the network's queues, as the latest arrivals show it. A wait that one machine's packets
/// meet may be that machine's own. One that the packets of two have met is taken to be on our link, and to hold for
/// all.
///
/// Invariant: the wait is zero once nothing has arrived for a `span`, so an outage slows nothing down.
class QueueWatch {
 public:
  using Machine = decltype(Address::ip);

  /// `span` is the longest wait that is reported, and also how long a reading holds.
  explicit QueueWatch(Duration span) : span_(span) {}

  /// Call when a packet from the machine shows a wait.
  void saw(const Machine& machine, Duration wait, Time now) {
    if (machine != machine_) wait_of_another_ = wait_, machine_ = machine;
    wait_ = std::min(wait, span_), seen_at_ = now;
  }
  /// How long an exchange with the machine would wait.
  Duration wait(const Machine& machine, Time now) const {
    if (now - seen_at_ >= span_) return Duration::zero();
    return machine == machine_ ? wait_ : std::min(wait_, wait_of_another_);
  }

 private:
  Duration span_;
  // The latest reading.
  Machine machine_{};
  Duration wait_{};
  Time seen_at_{};
  Duration wait_of_another_{};  ///< In the latest reading of any other machine.
};

}  // namespace sennit
