#include "reliable/congestion/grant_pacer.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "reliable/congestion/policer.hpp"
#include "reliable/congestion/xv.hpp"

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;
using link::GrantClock;
using Seconds = std::chrono::duration<double>;

// All from journal/pacing.md.
#define kInitialWindow XV(W0, 16000)
constexpr double kMostWindow = 1 << 30;
#define kLeastPackets XV(WMIN, 0.125)
#define kReduction XV(CUT, 0.7)
#define kGrowth XV(GROW, 0.125)
#define kGrowthNearLastReduction XV(NEARG, 0.02)
#define kPacketsWhenQueued XV(AI, 0.5)
#define kSmallWindowPackets XV(SMALL, 32)
#define kBurstTime Duration(long(1e3 * XV(BURST, 25)))
constexpr Duration kLeastQueue = 10us;
constexpr Duration kFirstRtt = 50us;
constexpr Duration kCensusPeriod = 50ms;

double window_of(const GrantClock& clock) {
  const double window = clock.window.get();
  return window != 0 ? window : clock.base_rtt.get() < 500us ? kInitialWindow : 65536;
}

std::uint32_t processes_of(const GrantClock& clock) {
  return std::max({clock.counted.get(), clock.last_census.get(), 1U});
}

Duration round_trip(const GrantClock& clock) {
  const Duration base = clock.base_rtt.get();
  return (base == Duration::zero() ? kFirstRtt : base) + clock.queue.get();
}

double rate_of(const GrantClock& clock) {
  const double rate = window_of(clock) / Seconds(round_trip(clock)).count(), limit = clock.policer.limit.get();
  return std::max(limit == 0 ? rate : std::min(rate, limit), GrantPacer::kLeastRate);
}

double bytes_in(const GrantClock& clock, Duration time) { return rate_of(clock) * Seconds(time).count(); }
Duration time_for(const GrantClock& clock, double bytes) {
  return std::chrono::ceil<Duration>(Seconds(bytes / rate_of(clock)));
}

/// Brings the clock up to date. It gets at most `most_saved` bytes ahead of the tickets.
void advance(GrantClock& clock, double most_saved, Time now) {
  const Time last = clock.advanced_at.get();
  const double bytes = std::min(bytes_in(clock, now - last), kMostWindow);
  const std::int64_t step = bytes >= 1 && clock.advanced_at.replace(last, now) ? std::llround(bytes) : 0;
  const std::int64_t most = clock.drawn.get() + std::llround(most_saved);
  clock.served.update([&](std::int64_t served) { return std::min(served + step, most); });
}

}  // namespace

Distance distance_of(const CongestionSample& sample) {
  using enum Distance;
  if (sample.local) return local;
  return sample.path_rtt < 1ms ? site : sample.path_rtt < 8ms ? region : sample.path_rtt < 64ms ? continent : world;
}

double GrantPacer::quantum(const GrantClock& clock) const {
  // The bursts of several processes' senders can collide, so those are kept small.
  const double packets = window_of(clock) / XV(QDIV, 8) / packet_;
  return std::floor(std::clamp(packets / processes_of(clock), std::clamp(packets, XV(QMIN, 2), XV(QMAX, 11)), 44.0)) * packet_;
}

void GrantPacer::take_ticket(GrantClock& clock, std::uint64_t wanted, Time now) {
  const std::int64_t saved = clock.served.get() - clock.drawn.get();
  const auto most = static_cast<std::uint64_t>(quantum(clock)) + static_cast<std::uint64_t>(std::max<std::int64_t>(saved, 0));
  // A remainder of less than a packet is not worth a grant of its own.
  const bool is_enough = wanted <= most + static_cast<std::uint64_t>(packet_);
  if (!is_enough) clock.limited_at.raise(now);
  ticket_clock_ = &clock;
  ticket_bytes_ = static_cast<std::int64_t>(is_enough ? wanted : most);
  ticket_start_ = clock.drawn.add(ticket_bytes_);
}

std::uint64_t GrantPacer::draw(Distance distance, std::uint64_t wanted, Time now) {
  GrantClock& clock = clock_of(distance);
  if (ticket_clock_ == &clock) {
    if (now < due_) return 0;
    lateness_ = std::max(lateness_, now - due_);
  } else if (ticket_clock_ != nullptr) {
    spend(0);
  }
  advance(clock, std::min(window_of(clock), bytes_in(clock, kBurstTime + int(XV(LATE, 2)) * lateness_)), now);
  if (ticket_clock_ == nullptr) take_ticket(clock, wanted, now);
  const std::int64_t ahead = ticket_start_ - clock.served.get();
  if (ahead <= 0) return std::min(wanted, std::max(static_cast<std::uint64_t>(ticket_bytes_), static_cast<std::uint64_t>(packet_)));

  // The rate may rise meanwhile, so a long wait is taken in parts.
  const Duration wait = time_for(clock, static_cast<double>(ahead));
  due_ = now + std::min(wait, std::max(wait / (clock.reduced_from.get() == 0 ? 8 : 2), kFirstRtt / 2));
  clock.limited_at.raise(now);
  return 0;
}

bool GrantPacer::has_room(Distance distance, std::size_t in_flight, Time now) {
  GrantClock& clock = clock_of(distance);
  if (XV(CAP, 0) == 0 || (XV(CAPSS, 0) && received_ > XV(CAPSS, 0))) return true;
  if (in_flight < std::max(XV(CAP, 0) * window_of(clock), XV(CAPMIN, 4) * packet_)) return true;
  clock.limited_at.raise(now);
  return false;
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
    clock.base_rtt.set(std::max<Duration>(base == Duration::zero() ? sample.path_rtt : base + (sample.path_rtt - base) / 16, 1us));
    clock.peak_queue.set(std::max(delay, peak - peak / int(XV(DECAY, 65536))));
  } else {
    delay = std::min(delay, clock.queue.get());
  }
  // A fast port's whole queue can be shorter than the delay that would be noticed on a noisy path.
  const bool is_long = delay > std::clamp(Duration(long(clock.peak_queue.get().count() * XV(NEAR, 0.25))), std::max(kLeastQueue, sample.path_rtt / kQueuesInRtt), sample.noticeable_delay()) && delay > sample.lag / kQueuesInLag;
  if (is_long) clock.queued_at.raise(arrived);
  return arrived - clock.queued_at.get() <= XV(MEM, 0) * std::max(round_trip(clock), time_for(clock, quantum(clock)));
}

void GrantPacer::on_arrival(const CongestionSample& sample, bool congested, std::size_t in_flight, Time arrived, Time now) {
  if (sample.new_bytes == 0 && sample.missing == 0) return;
  GrantClock& clock = clock_of(distance_of(sample));
  lateness_ = std::max(now - arrived, lateness_ - lateness_ / 16);
  if (clock.drawn.get() - clock.served.get() > 2 * quantum(clock)) clock.limited_at.raise(now);
  const bool queued = arrived - clock.queued_at.get() < XV(QROUND, 1) * round_trip(clock) + 1ns;
  if (congested && (sample.ecn_marked || queued)) {
    reduce(clock, arrived, now);
  } else if (sample.queueing_delay) {
    grow(clock, sample.new_bytes, arrived);
  }
  if (XV(POL, 1) && Policer(clock.policer).on_arrival(sample, queued || !sample.queueing_delay, arrived)) clock.drawn.add(static_cast<std::int64_t>(in_flight));
  take_census(clock, now);
  received_ += sample.new_bytes;
  if (XV(CHARGE, 1) && sample.missing) clock.drawn.add(sample.missing * packet_);
  // Until something has overflowed, the window says only how much has been asked for.
  own_share_ = clock.reduced_from.get() == 0 || !XV(PRE, 0) ? own_share_ + sample.new_bytes : static_cast<std::uint64_t>(XV(PRE, 1) * window_of(clock)) / processes_of(clock);
}

void GrantPacer::reduce(GrantClock& clock, Time arrived, Time now) const {
  const Time recovered = clock.recovered_at.get();
  // A loss is confirmed by its repair, which takes a second round trip.
  const Duration recovery = int(XV(REC, 2)) * std::max(round_trip(clock), time_for(clock, quantum(clock)));
  if (arrived < recovered || !clock.recovered_at.replace(recovered, now + recovery)) return;
  const double window = window_of(clock);
  // Congestion that outlasts a reduction, or ends slow start, shows a window that is far too large.
  const bool is_far_off = clock.reduced_from.get() == 0 || arrived - recovered < recovery;
  clock.reduced_from.set(window);
  clock.window.set(std::max(window * (is_far_off ? XV(CUT2, 0.7) : kReduction), kLeastPackets * packet_));
}

void GrantPacer::grow(GrantClock& clock, std::size_t bytes, Time arrived) const {
  const Duration round = std::max(round_trip(clock), time_for(clock, quantum(clock)));
  if (arrived < clock.recovered_at.get() || arrived - clock.limited_at.get() > 2 * (round + lateness_)) return;
  const double window = window_of(clock), last = clock.reduced_from.get();
  double growth = 1;
  if (arrived - clock.queued_at.get() <= (last == 0 ? 0 : XV(EMPTY, 0)) * round) {
    // Reno's growth would make many small windows lose a large share of their packets.
    const double smallness = std::min(window / packet_ / kSmallWindowPackets, 1.0);
    growth = kPacketsWhenQueued * packet_ / window * std::pow(smallness, XV(POW, 2));
  } else if (last != 0) {
    growth = window < last / kReduction ? kGrowthNearLastReduction : kGrowth;
  }
  const double more = growth * std::min(static_cast<double>(bytes), window);
  clock.window.update([&](double seen) { return std::min((seen == 0 ? window : seen) + more, kMostWindow); });
}

void GrantPacer::take_census(GrantClock& clock, Time now) {
  if (clock.census_at.take_turn(kCensusPeriod, now)) clock.last_census.set(clock.counted.take());
  if (const Time census = clock.census_at.get(); std::exchange(counted_in_, census) != census) clock.counted.add(1);
}

}  // namespace sennit::reliable
