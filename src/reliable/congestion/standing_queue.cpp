#include "reliable/congestion/standing_queue.hpp"

#include <algorithm>

#include "reliable/congestion/congestion_window.hpp"

namespace sennit::reliable {
namespace {

using Seconds = std::chrono::duration<double>;

// All from journal/fair-shares.md. A queue is long if it exceeds both this and the path's own round trip. A shorter one
// keeps the link busy while a process is late.
constexpr Duration kLongQueue = std::chrono::milliseconds(1);
constexpr int kRoundTripsInInterval = 4;
constexpr double kMostShare = 0.5;

// The intervals of a trial. In those between, the queue settles. After a cut that was not kept there is a rest.
constexpr std::uint32_t kNoTrial = 0, kBefore = 1, kDuring = 3, kAfter = 5, kRested = 16;

}  // namespace

std::optional<double> StandingQueue::on_arrival(std::size_t bytes, Duration base_rtt, Duration queue, Time arrived) {
  const std::uint32_t interval = state_.interval.get();
  const Duration round_trip = base_rtt + queue;
  if (interval <= kBefore && queue < std::max(base_rtt, kLongQueue)) {
    if (interval == kBefore) give_up();
    return std::nullopt;
  }
  const bool follows_silence = arrived - state_.arrived_at.get() > round_trip;
  state_.arrived_at.raise(arrived);
  if (interval == kNoTrial || (follows_silence && interval <= kAfter)) {
    state_.interval.set(kBefore);
    state_.began_at.raise(arrived);
    state_.bytes.set(0);
    state_.byte_seconds.set(0);
    return std::nullopt;
  }
  state_.bytes.add(static_cast<double>(bytes));
  state_.byte_seconds.add(static_cast<double>(bytes) * Seconds(round_trip).count());

  const Time began = state_.began_at.get();
  if (arrived - began < kRoundTripsInInterval * round_trip || !state_.began_at.replace(began, arrived))
    return std::nullopt;
  const double byte_seconds = state_.byte_seconds.take();
  return end_interval(byte_seconds / std::max(state_.bytes.take(), 1.0),
                      byte_seconds / Seconds(arrived - began).count());
}

void StandingQueue::give_up() { state_.interval.set(kNoTrial); }

double StandingQueue::bound(const link::StandingQueueState& state, double window) {
  const std::uint32_t interval = state.interval.get();
  return interval > kBefore && interval <= kDuring ? std::min(window, state.cut_window.get()) : window;
}

std::optional<double> StandingQueue::end_interval(double round_trip, double in_flight) {
  const std::uint32_t interval = state_.interval.get();
  // So small a window harms nobody, and would take long to grow back.
  if (interval == kBefore && in_flight * kReduction < kInitialWindow) return std::nullopt;
  state_.interval.set((interval + 1) % kRested);
  if (interval == kBefore) {
    state_.round_trip_before.set(round_trip);
    state_.cut_window.set(in_flight * kReduction);
  } else if (interval == kDuring) {
    state_.round_trip_during.set(round_trip);
  } else if (interval == kAfter) {
    // The shorter of the two, since others may have changed their windows meanwhile.
    const double uncut = std::min(state_.round_trip_before.get(), round_trip);
    if (state_.round_trip_during.get() < uncut * (1 - kMostShare * (1 - kReduction))) {
      state_.interval.set(kRested - 1);
      return state_.cut_window.get();
    }
  }
  return std::nullopt;
}

}  // namespace sennit::reliable
