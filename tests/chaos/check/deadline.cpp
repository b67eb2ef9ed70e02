#include "chaos/check/deadline.hpp"

#include <algorithm>

namespace sennit::chaos {
namespace {

constexpr Instant kListening = 2 * kSecond, kListeningAfterLongPause = 6 * kSecond;
/// One that has run for so long since the fault began has listened already, and only waits for one more answer.
constexpr Instant kLeastRunning = 7700 * kMillisecond, kLastLook = 450 * kMillisecond;
/// A process knows the length of its pause only to within the gap between two keepalives.
constexpr Instant kGap = 750 * kMillisecond, kGapAmongHubs = 1750 * kMillisecond;

}  // namespace

Deadline::Deadline(const Digest& owner, Spans excused)
    : excused_(std::move(excused)),
      pauses_(owner.noted({Note::Topic::frozen})),
      held_up_(excused_),
      away_(excused_),
      long_pause_(kDeadline - (owner.totals.facts.among_hubs ? kGapAmongHubs : kGap)) {
  const Spans stalls = owner.noted({Note::Topic::starved});
  held_up_.add(stalls);
  away_.add(stalls);
  away_.add(pauses_);
}

Instant Deadline::by_the_clock(Instant begin) const {
  Instant due = held_up_.advance(excused_.advance(begin, kDeadline - kListening), kListening);
  Instant least = kLastLook;
  for (const auto& [stopped, woke] : pauses_) {
    if (stopped > due) break;
    const bool is_long = woke - stopped >= long_pause_;
    if (is_long && woke > begin) least = kListening;
    const Instant ran = stopped > begin ? stopped - begin - away_.overlap({begin, stopped}) : 0;
    const Instant listening = is_long ? kListeningAfterLongPause : std::clamp(kLeastRunning - ran, least, kListening);
    due = std::max(due, held_up_.advance(woke, listening));
  }
  return due;
}

Instant Deadline::by_running_time(Instant begin) const {
  const Instant deadline = away_.advance(begin, kDeadline);
  Instant due = deadline;
  for (const auto& [stopped, woke] : pauses_) {
    if (woke - stopped >= long_pause_ && stopped <= deadline)
      due = std::max(due, away_.advance(woke, kListeningAfterLongPause));
  }
  return due;
}

}  // namespace sennit::chaos
