// Paces the grants of all of a machine's processes together, so that the machine acts as one flow, however many ranks
// it has, and a long path gets no bursts.
//
// The processes share a clock that runs in bytes. To grant, a process draws a ticket, and waits until the clock reaches
// it. Tickets are served in order, and a process holds one at a time, so all get equal shares. The clock advances by
// one window in each round trip, which includes the present wait in the queue that all the machine's packets share. By
// Little's law that keeps one window in flight, though nobody counts those bytes: so a process that is paused or killed
// holds nothing, and wastes one ticket at most.
//
// The window is reduced by an ECN mark, or by an overflow while that queue stands. It grows as Reno's does while there
// is a queue, and multiplicatively while there is none. Unlike a process's own window, which still applies, it can be
// less than a packet. journal/pacing.md has the measurements.
//
// Invariant: whatever has been measured, the clock runs at `kLeastRate` or more.
#pragma once

#include <cstdint>
#include <span>

#include "link/grant_clock.hpp"
#include "reliable/congestion/congestion_sample.hpp"

namespace sennit::reliable {

/// Senders whose round trips differ by orders of magnitude have different bottlenecks, so each kind has its own clock.
/// The bounds are 1, 8 and 64 ms. Senders on this machine are not paced.
enum class Distance : std::uint8_t { site, region, continent, world, local };
Distance distance_of(const CongestionSample& sample);

class GrantPacer {
 public:
  static constexpr double kLeastRate = 1e6;  ///< In bytes a second.

  /// `clocks` has one for each `Distance` but the local.
  GrantPacer(std::span<link::GrantClock> clocks, std::size_t packet_payload)
      : clocks_(clocks), packet_(static_cast<double>(packet_payload)) {}

  /// Returns how many of the `wanted` bytes may be granted now: all, or at least a packet's worth, or none. After none,
  /// call again by `due`. Otherwise call `spend`. `is_last` says that they would cover the sender's backlog.
  std::uint64_t draw(Distance distance, std::uint64_t wanted, bool is_last, Time now);
  /// Uses the ticket up for a grant of `bytes`. The difference from what was drawn is settled with the clock.
  void spend(std::uint64_t bytes);
  std::uint64_t most_in_flight(Distance distance, Time now) const;
  bool take_overflow(Distance distance);
  void restart_slow_start(Distance distance) const { clock_of(distance).reduced_from.set(0); }
  /// Whether no further reduction would slow the clock.
  bool at_least_rate(Distance distance) const;
  Time due() const { return due_; }

  /// Takes in how long a run waited in all the queues of its path. Returns whether the common queue is long.
  bool on_delay(const CongestionSample& sample, Duration delay, Time arrived);
  /// Takes in a run, after `on_delay`. It is `congested` if it bore an ECN mark or confirmed an overflow. `in_flight`
  /// is the bytes that this process has granted and not received.
  void on_arrival(const CongestionSample& sample, bool congested, std::size_t in_flight, Time arrived, Time now);

 private:
  link::GrantClock& clock_of(Distance distance) const { return clocks_[static_cast<std::size_t>(distance)]; }
  double quantum(const link::GrantClock& clock) const;
  /// The time between two samples of the effect of a grant: a round trip, or longer if tickets are rarer.
  Duration round_of(const link::GrantClock& clock) const;
  void take_ticket(link::GrantClock& clock, std::uint64_t wanted, bool is_last, Time now);
  void reduce(link::GrantClock& clock, Time arrived, Time now) const;
  void grow(link::GrantClock& clock, std::size_t bytes, Time arrived) const;

  std::span<link::GrantClock> clocks_;
  double packet_;
  link::GrantClock* ticket_clock_ = nullptr;  ///< The clock of the ticket that is held, or null if none is.
  std::int64_t ticket_start_ = 0;
  std::int64_t ticket_bytes_ = 0;
  Time due_ = kNever;
  Time overflow_seen_{};
  /// How long this process has lately taken to get round to an arrival or a ticket.
  Duration lateness_{};
  bool alone_ = true;  ///< Whether no other process drew a ticket between our last two.
};

}  // namespace sennit::reliable
