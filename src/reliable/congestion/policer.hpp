// Recognises a policer, which drops what exceeds a rate without queueing it, and finds that rate.
//
// Its drops meet no queue, so they look like random loss. The two differ in one way: only a policer's loss ends when
// less is sent. So after lasting heavy loss there is a trial, in which a little less is granted than has been getting
// through. If the loss ends, the limit stays, and rises until loss returns and starts the next trial. If not, the limit
// goes, and the next trial waits four times as long, so that a path that really is lossy pays for only a few. A limit
// that has passed a trial goes only when two fail in a row.
//
// A fault that happens to end during a trial passes it too. So after the first trial the limit is doubled at once, and
// goes unless that brings the loss back.
#pragma once

#include "link/grant_clock.hpp"
#include "reliable/congestion/congestion_sample.hpp"

namespace sennit::reliable {

class Policer {
 public:
  explicit Policer(link::PolicerState& state) : state_(state) {}

  /// Takes in a sample. Returns whether a trial has begun, for which the bytes in flight must first be let drain.
  bool on_arrival(const CongestionSample& sample, bool met_queue, Time arrived);

 private:
  struct Interval {
    double sent, lost;  ///< First transmissions.
    double goodput;     ///< In bytes a second.
  };

  bool end_interval(const Interval& interval);
  void begin_trial();

  link::PolicerState& state_;
};

}  // namespace sennit::reliable
