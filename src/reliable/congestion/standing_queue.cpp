#include "reliable/congestion/standing_queue.hpp"

#include <algorithm>

#include "base/trial.hpp"
#include "reliable/congestion/congestion_window.hpp"

namespace sennit::reliable {
namespace {

using Seconds = std::chrono::duration<double>;

// All from journal/fair-shares.md. A queue is long if it exceeds the path's own round trip by this much. A shorter one
// keeps the link busy while a process is late.
constexpr Duration kLongQueue = std::chrono::milliseconds(1);
constexpr int kRoundTripsInInterval = 4;
constexpr double kMostShare = 0.5;

// The intervals of a trial. In those between, the queue settles. After a cut that was not kept there is a rest.
constexpr std::uint32_t kBefore = 0, kDuring = 2, kAfter = 4, kRested = 16;

}  // namespace

std::optional<double> StandingQueue::on_arrival(std::size_t bytes, Duration base_rtt, Duration queue, Time arrived) {
  if (state_.interval.get() == kBefore && queue < base_rtt + kLongQueue) return std::nullopt;
  const Duration round_trip = base_rtt + queue;
  if (arrived - state_.arrived_at.get() > round_trip && state_.interval.get() <= kAfter) start_over(arrived);
  state_.arrived_at.raise(arrived);
  state_.bytes.add(static_cast<double>(bytes));
  state_.byte_seconds.add(static_cast<double>(bytes) * Seconds(round_trip).count());

  const Time began = state_.began_at.get();
  if (arrived - began < kRoundTripsInInterval * round_trip || !state_.began_at.replace(began, arrived))
    return std::nullopt;
  const double byte_seconds = state_.byte_seconds.take();
  return end_interval(byte_seconds / std::max(state_.bytes.take(), 1.0), byte_seconds / Seconds(arrived - began).count(), base_rtt);
}

void StandingQueue::start_over(Time now) {
  state_.trial_window.set(0);
  state_.interval.set(kBefore);
  state_.began_at.raise(now);
  state_.bytes.set(0);
  state_.byte_seconds.set(0);
}

std::optional<double> StandingQueue::end_interval(double round_trip, double in_flight, Duration) {
  const std::uint32_t interval = state_.interval.get();
  // So small a window harms nobody, and would take long to grow back.
  if (interval == kBefore && in_flight * kReduction < kInitialWindow) return std::nullopt;
  state_.interval.set((interval + 1) % kRested);
  if (interval == kBefore) {
    state_.round_trip_before.set(round_trip);
    state_.cut_window.set(in_flight * kReduction);
    state_.trial_window.set(in_flight * kReduction);
  } else if (interval == kDuring) {
    state_.round_trip_during.set(round_trip);
    state_.trial_window.set(0);
  } else if (interval == kAfter) {
    // The shorter of the two, since others may have changed their windows meanwhile.
    const double uncut = std::min(state_.round_trip_before.get(), round_trip);
    if (TRIAL(TR, 0)) fprintf(stderr, "trial %.2f %.2f %.2f cut %.0f\n", state_.round_trip_before.get()*1e3, state_.round_trip_during.get()*1e3, round_trip*1e3, state_.cut_window.get());
    if (state_.round_trip_during.get() < uncut * (1 - kMostShare * (1 - kReduction))) {
      state_.interval.set(kRested - 1);
      return state_.cut_window.get();
    }
  }
  return std::nullopt;
}

}  // namespace sennit::reliable
