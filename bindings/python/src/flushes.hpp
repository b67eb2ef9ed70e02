// A flush waits in slices, so that signals are seen. The library reports a failure only to the flushes that are in it
// just then, so the failure is kept here for those that are between two slices.
#pragma once

#include <atomic>
#include <mutex>

#include "interruptible.hpp"
#include "sennit/endpoint.hpp"

namespace sennit::python {

/// The flushes of one endpoint. Their slices take turns, which holds none up: a later one waits for no fewer messages.
class Flushes {
 public:
  /// Does as `Endpoint::flush`. Needs the GIL.
  Status flush(Endpoint& endpoint, Duration timeout) {
    const std::uint64_t failures_before = failures_;
    Status status;
    interruptibly(timeout, [&](Duration slice) {
      status = (GilReleased(), take_turn(endpoint, slice, failures_before));
      return status != Errc::timed_out;
    });
    return status;
  }

 private:
  Status take_turn(Endpoint& endpoint, Duration slice, std::uint64_t failures_before) {
    const Time end = std::chrono::steady_clock::now() + slice;
    const std::unique_lock turn(mutex_, end);
    if (!turn) return Errc::timed_out;
    if (failures_ != failures_before) return last_failure_;
    const Status status = endpoint.flush(std::max<Duration>(end - std::chrono::steady_clock::now(), Duration::zero()));
    if (status.ok() || status == Errc::timed_out) return status;
    ++failures_;
    return last_failure_ = status;
  }

  std::timed_mutex mutex_;                   ///< Held for a slice, without the GIL.
  std::atomic<std::uint64_t> failures_ = 0;  ///< How many slices have failed. It changes only under the mutex.
  Status last_failure_;                      ///< The status of the latest of those.
};

}  // namespace sennit::python
