// The threads that help with large transfers. Whoever holds the domain's lock is the *caller*, and works on lane 0.
// Each *worker* has one of the other lanes. docs/internals/lanes.md describes the whole.
//
// The caller makes every decision, and hands out small jobs that anybody may claim. It does them all itself if no
// worker comes. This interface is all that the protocol knows of threads, so the simulator can supply its own.
#pragma once

#include <cstddef>
#include <functional>

#include "sennit/time.hpp"

namespace sennit::lanes {

inline constexpr std::size_t kMostLanes = 16;
/// The backlog for one peer from which it pays to wake workers. See journal/lanes.md.
inline constexpr std::size_t kLeastBytes = 1 << 20;
/// How many peers must be waiting for a turn of bulk before it pays to hand those to a worker.
inline constexpr std::size_t kLeastPeers = 2;
/// How many times longer than usual the records are that lanes share. All lanes must meet at the end of each.
inline constexpr std::size_t kStretch = 4;
/// What threads write is kept this many bytes apart, since processors fetch cache lines in pairs.
inline constexpr std::size_t kApart = 128;

/// A source of jobs.
class Work {
 public:
  virtual ~Work() = default;
  /// Does a job if there is one, and returns whether there was. Calls for different lanes may overlap.
  virtual bool step(std::size_t lane, Time now) = 0;
};

/// All methods are the caller's. This class itself is a crew without workers.
class Crew {
 public:
  virtual ~Crew() = default;

  /// How many lanes there are, with the caller's. It never changes.
  virtual std::size_t size() { return 1; }
  /// Whether some worker found a core to itself when it last looked.
  virtual bool has_idle_cores(Time /*now*/) { return false; }
  /// Whether the machine has cores to spare even for work that gains little from each.
  virtual bool has_spare_cores(Time now) { return has_idle_cores(now); }
  /// How many workers are looking for jobs on a core of their own.
  virtual std::size_t working() const { return 0; }
  /// Has the workers look for jobs in `work`, and wakes some if fewer than `wanted` are awake.
  virtual void call(Work& /*work*/, std::size_t /*wanted*/, Time /*now*/) {}
  /// Once this returns, no worker is in `work`, or enters it before the next `call`.
  virtual void dismiss(Work& /*work*/) {}
  /// Gives the caller's core for a moment to any worker that has lost its own within a job.
  virtual void lend_core() {}
  /// Waits until workers have finished jobs that they have begun, and so made `done` true. It lends the core if need
  /// be.
  virtual void await(const std::function<bool()>& /*done*/) {}
  /// Waits for `done` for about as long as a worker needs to finish one job and make another.
  virtual void linger(const std::function<bool()>& /*done*/) {}
  /// The time, for a caller whose pass began at `pass`.
  virtual Time time(Time pass) const { return pass; }
};

}  // namespace sennit::lanes
