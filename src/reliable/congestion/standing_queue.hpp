// Keeps this machine from holding most of a long queue, which delays everybody and leaves a later flow a small share.
//
// Flows share a first-in, first-out bottleneck as they share its queue. So if a window is cut by some fraction, the
// round trip shortens by that fraction times the flow's share (Jain's delay gradient, CCR 1989). While a long queue
// stands, the window is cut on trial for a few round trips, and the round trip is measured before, during and after.
// The cut is made for good only if that shows a share of over a half. Alone, a machine thus keeps the queue short.
// Beside flows that fill the queue it yields no more than half of the link, where a target for the delay would starve.
//
// Invariant: it only ever lowers the window, and a trial ends with the first arrival after a silence.
#pragma once

#include <cstddef>
#include <optional>

#include "link/grant_clock.hpp"

namespace sennit::reliable {

class StandingQueue {
 public:
  explicit StandingQueue(link::StandingQueueState& state) : state_(state) {}

  /// Takes in `bytes` that waited in the common `queue`. Returns the window in bytes, if a cut is to be kept.
  std::optional<double> on_arrival(std::size_t bytes, Duration base_rtt, Duration queue, Time arrived);
  /// Gives up any trial. Call when something else has reduced the window.
  void start_over(Time now);

 private:
  /// `round_trip` is the interval's mean in seconds, and `in_flight` its mean in bytes.
  std::optional<double> end_interval(double round_trip, double in_flight, Duration base_rtt);

  link::StandingQueueState& state_;
};

}  // namespace sennit::reliable
