#pragma once

#include "chaos/check/history.hpp"

namespace sennit::chaos {

/// P4, for one incarnation: 10 s by the clock. Its own pauses add nothing to that, except that it may listen after it
/// wakes. However many there are, it has only 10 s of running time, and the listening that a long pause demands.
class Deadline {
 public:
  /// Time in `excused` stops the clock. Its own waits for a core do so only while it listens: in the last 2 s, or after
  /// a pause.
  Deadline(const Digest& owner, Spans excused);

  /// By when the incarnation must have noticed what began at `begin`.
  Instant after(Instant begin) const { return std::min(by_the_clock(begin), by_running_time(begin)); }
  /// The excused times, its waits for a core, and its pauses.
  const Spans& away() const { return away_; }

 private:
  Instant by_the_clock(Instant begin) const;
  Instant by_running_time(Instant begin) const;

  Spans excused_, pauses_, held_up_, away_;
  Instant long_pause_;  ///< The shortest pause that the incarnation may take for one of 10 s.
};

}  // namespace sennit::chaos
