#include "reliable/congestion/grant_pacer.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "reliable/congestion/congestion_window.hpp"
#include "reliable/congestion/policer.hpp"
#include "reliable/congestion/standing_queue.hpp"

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;
using link::GrantClock;
using Seconds = std::chrono::duration<double>;

// All from journal/pacing.md.
// Within a site a round trip is cheap, and many machines may start at once.
constexpr double kInitialWindowNearby = 16'000;
constexpr Duration kNearby = 500us;
constexpr double kMostWindow = 1 << 30;
constexpr double kLeastPacedPackets = 1.0 / 8;
constexpr double kSmallWindowPackets = 32;
// A ticket is an eighth of the window, within these bounds in packets. The last is a whole offloaded burst.
constexpr double kTicketsInWindow = 8, kLeastTicket = 2, kMostSharedTicket = 11, kMostTicket = 44;
constexpr Duration kBurstTime = 25us;
constexpr Duration kLeastQueue = 10us;
constexpr int kRunsInPeakMemory = 1 << 16;
constexpr Duration kFirstRtt = 50us;

double window_of(const GrantClock& clock) {
  if (const double window = clock.window.get(); window != 0) return window;
  return clock.base_rtt.get() < kNearby ? kInitialWindowNearby : kInitialWindow;
}

Duration round_trip(const GrantClock& clock) {
  const Duration base = clock.base_rtt.get();
  return (base == Duration::zero() ? kFirstRtt : base) + clock.queue.get();
}

double rate_of(const GrantClock& clock) {
  const double window = StandingQueue::bound(clock.standing_queue, window_of(clock));
  const double rate = window / Seconds(round_trip(clock)).count(), limit = clock.policer.limit.get();
  return std::max(limit == 0 ? rate : std::min(rate, limit), GrantPacer::kLeastRate);
}

double bytes_in(const GrantClock& clock, Duration time) { return rate_of(clock) * Seconds(time).count(); }
Duration time_for(const GrantClock& clock, double bytes) {
  return std::chrono::ceil<Duration>(Seconds(bytes / rate_of(clock)));
}

/// A peer may claim a gap of any size. `advance` forgives what exceeds a window anyway.
void owe(GrantClock& clock, double bytes) {
  clock.debt.update([&](std::int64_t owed) -> std::int64_t {
    return std::llround(std::min(static_cast<double>(owed) + bytes, kMostWindow));
  });
}

/// Brings the clock up to date. It gets at most `most_saved` bytes ahead of the tickets.
void advance(GrantClock& clock, double most_saved, Time now) {
  const Time last = clock.advanced_at.get();
  const double bytes = std::min(bytes_in(clock, now - last), kMostWindow);
  std::int64_t step = bytes >= 1 && clock.advanced_at.replace(last, now) ? std::llround(bytes) : 0;
  // No more than a window was meant to be in flight. A larger debt is of an outage, or of a window that has since
  // shrunk, and its repairs will have passed long before it is paid.
  const std::int64_t most_debt = std::llround(std::max(window_of(clock), kInitialWindowNearby));
  const std::int64_t debt =
      clock.debt.update([&](std::int64_t owed) { return std::max<std::int64_t>(std::min(owed, most_debt) - step, 0); });
  step -= std::min({debt, most_debt, step});
  // `drawn` is read anew in each try, or a process that was paused here would take back all that others drew meanwhile.
  const std::int64_t lead = std::llround(most_saved);
  clock.served.update([&](std::int64_t served) { return std::min(served + step, clock.drawn.get() + lead); });
}

}  // namespace

Distance distance_of(const CongestionSample& sample) {
  using enum Distance;
  if (sample.local) return local;
  return sample.path_rtt < 1ms ? site : sample.path_rtt < 8ms ? region : sample.path_rtt < 64ms ? continent : world;
}

double GrantPacer::quantum(const GrantClock& clock) const {
  // The bursts of several processes' senders can collide, so those are kept small.
  const double packets = std::floor(window_of(clock) / kTicketsInWindow / packet_);
  return std::clamp(packets, kLeastTicket, alone_ ? kMostTicket : kMostSharedTicket) * packet_;
}

Duration GrantPacer::round_of(const GrantClock& clock) const {
  return std::max(round_trip(clock), time_for(clock, quantum(clock)));
}

void GrantPacer::take_ticket(GrantClock& clock, std::uint64_t wanted, bool is_last, Time now) {
  const std::int64_t saved = clock.served.get() - clock.drawn.get();
  const auto most =
      static_cast<std::uint64_t>(quantum(clock)) + static_cast<std::uint64_t>(std::max<std::int64_t>(saved, 0));
  // Until something has overflowed, a small backlog is granted whole, which saves a round trip.
  const bool goes_whole =
      is_last && alone_ && clock.reduced_from.get() == 0 && static_cast<double>(wanted) <= kInitialWindow;
  // A remainder of less than a packet is not worth a grant of its own.
  const bool is_enough = goes_whole || wanted <= most + static_cast<std::uint64_t>(packet_);
  if (!is_enough) clock.limited_at.raise(now);
  ticket_clock_ = &clock;
  const std::int64_t last_end = ticket_start_ + ticket_bytes_;
  ticket_bytes_ = static_cast<std::int64_t>(is_enough ? wanted : most);
  ticket_start_ = clock.drawn.add(ticket_bytes_);
  alone_ = ticket_start_ == last_end;
}

std::uint64_t GrantPacer::draw(Distance distance, std::uint64_t wanted, bool is_last, Time now) {
  GrantClock& clock = clock_of(distance);
  if (ticket_clock_ == &clock) {
    if (now < due_) return 0;
    lateness_ = std::max(lateness_, now - due_);
  } else if (ticket_clock_ != nullptr) {
    spend(0);
  }
  // A process that takes about a round trip to get its core cannot spread its grants over one.
  const Duration burst = 2 * lateness_ >= round_trip(clock) ? 2 * lateness_ : kBurstTime;
  const double most_saved = std::max(window_of(clock), kLeastRate * Seconds(burst).count());
  advance(clock, std::min(most_saved, bytes_in(clock, burst)), now);
  if (ticket_clock_ == nullptr) take_ticket(clock, wanted, is_last, now);
  const std::int64_t ahead = ticket_start_ - clock.served.get();
  if (ahead <= 0)
    return std::min(wanted, std::max(static_cast<std::uint64_t>(ticket_bytes_), static_cast<std::uint64_t>(packet_)));

  // The rate may rise meanwhile, so a long wait is taken in parts.
  const Duration wait = time_for(clock, static_cast<double>(ahead));
  due_ = now + std::min(wait, std::max(wait / (clock.reduced_from.get() == 0 ? 8 : 2), kFirstRtt / 2));
  clock.limited_at.raise(now);
  return 0;
}

void GrantPacer::spend(std::uint64_t bytes) {
  std::exchange(ticket_clock_, nullptr)->served.add(ticket_bytes_ - static_cast<std::int64_t>(bytes));
}

bool GrantPacer::on_delay(const CongestionSample& sample, Duration delay, Time arrived) {
  GrantClock& clock = clock_of(distance_of(sample));
  // The common queue is first in, first out, so this run entered it no sooner than any that arrived earlier. The rest
  // of its delay was in a queue of its own, such as its sender's.
  if (clock.arrived_at.raise(arrived)) {
    clock.entered_at.raise(arrived - delay);
    delay = std::max(arrived - clock.entered_at.get(), Duration::zero());
    clock.queue.set(delay);
    const Duration base = clock.base_rtt.get(), peak = clock.peak_queue.get();
    clock.base_rtt.set(
        std::max<Duration>(base == Duration::zero() ? sample.path_rtt : base + (sample.path_rtt - base) / 16, 1us));
    clock.peak_queue.set(std::max(delay, peak - peak / kRunsInPeakMemory));
  } else {
    delay = std::min(delay, clock.queue.get());
  }
  // A fast port's whole queue can be shorter than the delay that would be noticed on a noisy path.
  const Duration least = std::max(kLeastQueue, sample.path_rtt / kQueuesInRtt);
  const Duration threshold = std::clamp(clock.peak_queue.get() / 4, least, sample.noticeable_delay());
  const bool is_long = delay > std::max(threshold, sample.lag / kQueuesInLag);
  if (is_long) clock.queued_at.raise(arrived);
  return is_long;
}

void GrantPacer::on_arrival(const CongestionSample& sample, bool congested, std::size_t in_flight, Time arrived,
                            Time now) {
  if (sample.new_bytes == 0 && sample.missing == 0) return;
  GrantClock& clock = clock_of(distance_of(sample));
  lateness_ = std::max(now - arrived, lateness_ - lateness_ / 16);
  if (clock.drawn.get() + clock.debt.get() - clock.served.get() > std::llround(2 * quantum(clock)))
    clock.limited_at.raise(now);
  const bool queued = arrived - clock.queued_at.get() <= round_trip(clock);
  if (congested && (sample.ecn_marked || queued)) {
    reduce(clock, arrived, now);
  } else if (sample.queueing_delay) {
    grow(clock, sample.new_bytes, arrived);
  }
  if (const auto cut = StandingQueue(clock.standing_queue)
                           .on_arrival(sample.new_bytes, clock.base_rtt.get(), clock.queue.get(), arrived)) {
    clock.window.set(std::min(*cut, window_of(clock)));
    clock.reduced_from.set(*cut / kReduction);
  }
  if (Policer(clock.policer).on_arrival(sample, queued || !sample.queueing_delay, arrived))
    owe(clock, static_cast<double>(in_flight));
  // Repairs need no grant, but they take their part of the link.
  if (sample.missing != 0) owe(clock, static_cast<double>(sample.missing) * packet_);
}

void GrantPacer::restart_slow_start(Distance distance) const {
  GrantClock& clock = clock_of(distance);
  // Among hundreds of processes one is often mistaken, so a window that has not collapsed is left as it is.
  if (window_of(clock) < kInitialWindow) clock.reduced_from.set(0);
}

void GrantPacer::reduce(GrantClock& clock, Time arrived, Time now) const {
  const Time recovered = clock.recovered_at.get();
  // A loss is confirmed by its repair, which takes a second round trip.
  const Duration recovery = 2 * round_of(clock);
  if (arrived < recovered || !clock.recovered_at.replace(recovered, now + recovery)) return;
  const double window = window_of(clock);
  clock.reduced_from.set(window);
  StandingQueue(clock.standing_queue).give_up();
  clock.window.set(std::max(window * kReduction, kLeastPacedPackets * packet_));
}

void GrantPacer::grow(GrantClock& clock, std::size_t bytes, Time arrived) const {
  if (arrived < clock.recovered_at.get() || arrived - clock.limited_at.get() > 2 * (round_of(clock) + lateness_))
    return;
  const double window = window_of(clock), last = clock.reduced_from.get();
  double growth = 1;
  if (arrived <= clock.queued_at.get()) {
    // Reno's growth would make many small windows lose a large share of their packets.
    const double smallness = std::min(window / packet_ / kSmallWindowPackets, 1.0);
    growth = kPacketsWhenQueued * packet_ / window * smallness * smallness;
  } else if (last != 0) {
    growth = window < last / kReduction ? kGrowthNearLastReduction : kGrowth;
  }
  const double more = growth * std::min(static_cast<double>(bytes), window);
  clock.window.update([&](double seen) { return std::min((seen == 0 ? window : seen) + more, kMostWindow); });
}

}  // namespace sennit::reliable
