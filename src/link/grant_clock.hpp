// What the processes of a machine share in order to pace their grants together. `reliable::GrantPacer` has the rules.
//
// Every word starts as 0, and is read and written by itself. If two processes update an estimate at once, one sample is
// lost, which the next makes good.
#pragma once

#include "link/shared_words.hpp"

namespace sennit::link {

/// A word that orders nothing else, and so costs what a plain one does to read or write.
template <class Value>
class Relaxed {
 public:
  Value get() const { return value_.load(std::memory_order_relaxed); }
  void set(Value value) { value_.store(value, std::memory_order_relaxed); }
  /// Replaces the value by `change(value)` without losing another process's change, and returns the old one.
  template <class Change>
  Value update(Change change) {
    Value seen = get();
    for (Value next = change(seen); next != seen && !value_.compare_exchange_weak(seen, next);) next = change(seen);
    return seen;
  }
  Value add(Value more) {
    return update([more](Value value) { return value + more; });
  }
  Value take() { return value_.exchange(Value{}); }

 private:
  static_assert(std::atomic<Value>::is_always_lock_free);
  std::atomic<Value> value_;
};

/// See `reliable::Policer`.
struct PolicerState {
  SharedTime began_at;     ///< When the present interval began.
  SharedTime busy_until;   ///< When a packet last came whose sender had more to send, if it was the last.
  Relaxed<Duration> busy;  ///< For how much of the interval data was awaited.
  Relaxed<std::uint64_t> bytes, sent,
      lost;                                ///< The new bytes of the interval, its first transmissions, and those lost.
  Relaxed<double> limit;                   ///< The most bytes a second that are granted, or 0 for no limit.
  Relaxed<double> suspected_rate;          ///< The goodput before the trial, in bytes a second.
  Relaxed<std::uint32_t> trial_left;       ///< The intervals until the trial is judged, or 0 outside one.
  Relaxed<bool> passed_trial;              ///< Whether the last trial ended the loss.
  Relaxed<bool> confirmed;                 ///< Whether the loss has since returned when the limit rose.
  Relaxed<std::uint32_t> lossy_intervals;  ///< How many there have been in a row, without a limit.
  Relaxed<std::uint32_t> failed_trials;    ///< How many there have been in a row.
};

/// See `reliable::StandingQueue`.
struct StandingQueueState {
  Relaxed<std::uint32_t> interval;  ///< The number of the trial's present interval, from 1, or 0 without a trial.
  SharedTime began_at;              ///< When that interval began.
  SharedTime arrived_at;            ///< When its newest packet came.
  Relaxed<double> bytes;            ///< Its new bytes.
  Relaxed<double> byte_seconds;     ///< The sum of those bytes, each times its round trip.
  Relaxed<double> round_trip_before, round_trip_during;  ///< The means of two earlier intervals, in seconds.
  Relaxed<double> cut_window;                            ///< The window in bytes that is tried.
};

struct GrantClock {
  Relaxed<std::int64_t> drawn;   ///< The bytes of all tickets ever drawn.
  Relaxed<std::int64_t> served;  ///< The clock's reading in bytes. A ticket is valid once this has reached its start.
  Relaxed<std::int64_t> debt;  ///< The bytes that take the link without a ticket. The clock stands until they are paid.
  SharedTime advanced_at;      ///< The time that `served` stands for.
  SharedTime limited_at;       ///< When a process last got less than it wanted.

  Relaxed<double> window;        ///< The bytes that are granted in a round trip, or 0 before the first change.
  Relaxed<double> reduced_from;  ///< The window before its last reduction, or 0 during slow start.
  SharedTime recovered_at;       ///< From when arrivals show the effect of the last reduction.

  Relaxed<Duration> base_rtt;    ///< A moving average of the senders' round trips with empty queues, or 0.
  SharedTime arrived_at;         ///< When the newest packet arrived that any process has read.
  SharedTime entered_at;         ///< The latest time at which any packet can have entered the common queue.
  Relaxed<Duration> queue;       ///< How long the newest packet waited in that queue.
  Relaxed<Duration> peak_queue;  ///< The most that `queue` has been. It decays.
  SharedTime queued_at;          ///< When a packet last arrived that had met a queue.

  PolicerState policer;
  StandingQueueState standing_queue;
};

}  // namespace sennit::link
