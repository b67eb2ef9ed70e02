#include "chaos/check/reachability.hpp"

#include <optional>

namespace sennit::chaos {
namespace {

/// Nothing if no incarnation of the rank left a record.
std::optional<Rank> machine_of(const History& history, Rank rank) {
  for (const auto& [id, incarnation] : history.lives_at(rank)) {
    if (incarnation.digest != nullptr) return incarnation.digest->totals.facts.machine;
  }
  return std::nullopt;
}

Spans times_without_a_detour(const History& history, Rank one, Rank relay, Rank other) {
  Spans broken;
  Instant absent_since = 0;
  for (const auto& [id, incarnation] : history.lives_at(relay)) {
    broken.add({absent_since, incarnation.ready + history.skew});
    absent_since = incarnation.well_until - history.skew;
    if (incarnation.digest != nullptr)
      broken.add(incarnation.digest->noted({Note::Topic::frozen, Note::Topic::starved}));
  }
  broken.add({absent_since, kEndOfTime});
  for (const Fault& fault : history.faults) {
    const bool is_paused = fault.kind == "pause" && fault.hits(relay);
    if (is_paused || fault.separates(one, relay) || fault.separates(relay, other)) broken.add(fault.possibly());
  }
  return broken;
}

}  // namespace

Spans times_without_a_path(const History& history, Rank one, Rank other) {
  Spans times;
  for (const Fault& fault : history.faults) {
    if (fault.breaks_one_path() && fault.separates(one, other)) times.add(fault.possibly());
  }
  const std::optional<Rank> ends[] = {machine_of(history, one), machine_of(history, other)};
  for (const Rank relay : history.ranks()) {
    if (times.empty()) break;
    const std::optional<Rank> machine = machine_of(history, relay);
    if (relay == one || relay == other || (machine && (machine == ends[0] || machine == ends[1]))) continue;
    times = times.within(times_without_a_detour(history, one, relay, other));
  }
  return times;
}

}  // namespace sennit::chaos
