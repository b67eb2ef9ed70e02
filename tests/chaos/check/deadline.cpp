#include "chaos/check/deadline.hpp"

namespace sennit::chaos {
namespace {

constexpr Instant kListening = 2 * kSecond, kListeningAfterLongPause = 6 * kSecond;
/// A process knows the length of its pause only to within the gap between two keepalives.
constexpr Instant kGap = 750 * kMillisecond, kGapAmongHubs = 1750 * kMillisecond;

}  // namespace

Deadline::Deadline(const Digest& owner, Spans excused)
    : excused_(std::move(excused)),
      pauses_(owner.noted({Note::Topic::frozen})),
      away_(excused_),
      long_pause_(kDeadline - (owner.totals.facts.among_hubs ? kGapAmongHubs : kGap)) {
  away_.add(pauses_);
}

Instant Deadline::by_the_clock(Instant begin) const {
  Instant due = excused_.advance(begin, kDeadline);
  for (const auto& [stopped, woke] : pauses_) {
    const Instant listening = woke - stopped >= long_pause_ ? kListeningAfterLongPause : kListening;
    if (stopped <= due) due = std::max(due, excused_.advance(woke, listening));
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
