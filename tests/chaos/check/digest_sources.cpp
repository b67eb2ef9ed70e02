// From which incarnations things were delivered, and when; nothing may come from an incarnation after its successor was
// met (P5).
#include <set>

#include "chaos/check/digest.hpp"

namespace sennit::chaos {
namespace {

bool is_delivery(const Entry& entry) {
  return entry.succeeded() && entry.incarnation != 0 &&
         (is_receive(entry.kind) || entry.kind == Kind::peek || entry.kind == Kind::landing);
}

void note_delivery(const Entry& entry, Source& source) {
  if (source.incarnation == 0) source = {entry.incarnation, entry.ended, {entry.ended, entry.ended}};
  source.delivered = {std::min(source.delivered.begin, entry.ended), std::max(source.delivered.end, entry.ended)};
  if (entry.kind != Kind::landing) source.last_sought = std::max(source.last_sought, entry.posted);
  if (is_receive(entry.kind) && Instant(entry.value) >= birth_of(entry.incarnation)) {
    source.earliest_posted = std::min<Instant>(source.earliest_posted, entry.value);
  }
}

}  // namespace

void digest_sources(const Record& record, Digest& digest) {
  const Spans away = digest.noted({Note::Topic::frozen, Note::Topic::starved, Note::Topic::computing});
  std::map<IncarnationId, Source> sources;
  std::map<Rank, std::set<Instant>> given_up;
  for (const Entry& entry : record.entries()) {
    if (is_delivery(entry)) note_delivery(entry, sources[entry.incarnation]);
    // A failure that we came back to may be much older than it looks. An inject's is not in the queue's order.
    if ((entry.code == Errc::peer_unreachable || entry.code == Errc::peer_exited) && entry.kind != Kind::inject &&
        away.overlap({entry.ended - kSecond, entry.ended}) == 0) {
      given_up[entry.rank].insert(entry.ended);
    }
  }
  for (auto& [incarnation, source] : sources) {
    const std::set<Instant>& times = given_up[rank_of(incarnation)];
    if (const auto later = times.lower_bound(source.delivered.end); later != times.begin()) {
      source.given_up = *std::prev(later);
    }
    for (const Source& older : digest.sources) {
      // Where completions come in no order, only a receive that was posted later is known to have matched later.
      const Instant last_heard = digest.totals.facts.completions_in_order ? older.delivered.end : older.last_sought;
      if (rank_of(older.incarnation) != rank_of(incarnation) || last_heard < source.delivered.begin) continue;
      digest.verdict.violation(Check::fresh, "incarnation {} heard from {} at {}, and from the older {} at {}",
                               incarnation_text(digest.incarnation()), incarnation_text(incarnation),
                               time_text(source.delivered.begin), incarnation_text(older.incarnation),
                               time_text(older.delivered.end));
    }
    digest.sources.push_back(source);
  }
}

}  // namespace sennit::chaos
