// From which lives things were delivered, and when; nothing may come from a life after its successor was met (P5).
#include <set>

#include "chaos/check/digest.hpp"

namespace sennit::chaos {
namespace {

bool is_delivery(const Entry& entry) {
  return entry.succeeded() && entry.life != 0 &&
         (is_receive(entry.kind) || entry.kind == Kind::peek || entry.kind == Kind::landing);
}

void note_delivery(const Entry& entry, Source& source) {
  if (source.life == 0) source = {entry.life, entry.ended, {entry.ended, entry.ended}};
  source.delivered = {std::min(source.delivered.begin, entry.ended), std::max(source.delivered.end, entry.ended)};
  if (is_receive(entry.kind) && Instant(entry.value) >= birth_of(entry.life)) {
    source.earliest_posted = std::min<Instant>(source.earliest_posted, entry.value);
  }
}

}  // namespace

void digest_sources(const Record& record, Digest& digest) {
  const Spans away = digest.noted({Note::Topic::frozen, Note::Topic::starved, Note::Topic::computing});
  std::map<LifeId, Source> sources;
  std::map<Seat, std::set<Instant>> given_up;
  for (const Entry& entry : record.entries()) {
    if (is_delivery(entry)) note_delivery(entry, sources[entry.life]);
    // A failure that we came back to may be much older than it looks. An inject's is not in the queue's order.
    if (entry.code == Errc::peer_unreachable && entry.kind != Kind::inject &&
        away.overlap({entry.ended - kSecond, entry.ended}) == 0) {
      given_up[entry.seat].insert(entry.ended);
    }
  }
  for (auto& [life, source] : sources) {
    const std::set<Instant>& times = given_up[seat_of(life)];
    if (const auto later = times.lower_bound(source.delivered.end); later != times.begin()) {
      source.given_up = *std::prev(later);
    }
    for (const Source& older : digest.sources) {
      if (seat_of(older.life) != seat_of(life) || older.delivered.end < source.delivered.begin) continue;
      digest.verdict.violation(Check::fresh, "life {} heard from {} at {}, and from the older {} at {}",
                               life_text(digest.life()), life_text(life), time_text(source.delivered.begin),
                               life_text(older.life), time_text(older.delivered.end));
    }
    digest.sources.push_back(source);
  }
}

}  // namespace sennit::chaos
