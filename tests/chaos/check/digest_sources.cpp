// From which incarnations things were delivered, and when, for the checks of P5.
#include <deque>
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

/// The last messages from one incarnation, any of which may have been adopted when it closed; and all else from it.
struct Tail {
  static constexpr std::size_t kMessages = 256;

  void add(const Entry& entry) {
    if (!is_receive(entry.kind)) return note_delivery(entry, before);
    messages.push_back(&entry);
    if (messages.size() <= kMessages) return;
    note_delivery(*messages.front(), before);
    messages.pop_front();
  }

  Source before;
  std::deque<const Entry*> messages;
};

}  // namespace

void digest_sources(const Record& record, Digest& digest) {
  const Spans away = digest.noted({Note::Topic::frozen, Note::Topic::starved, Note::Topic::computing});
  std::map<IncarnationId, Source> sources;
  std::map<IncarnationId, Tail> tails;
  std::map<Rank, std::set<Instant>> given_up;
  for (const Entry& entry : record.entries()) {
    if (is_delivery(entry)) {
      note_delivery(entry, sources[entry.incarnation]);
      tails[entry.incarnation].add(entry);
    }
    // A failure that we came back to may be much older than it looks. An inject's is not in the queue's order.
    if ((entry.code == Errc::peer_unreachable || entry.code == Errc::peer_exited) && entry.kind != Kind::inject &&
        away.overlap({entry.ended - kSecond, entry.ended}) == 0) {
      given_up[entry.rank].insert(entry.ended);
    }
  }
  const auto note_giving_up = [&](Source& source) {
    const std::set<Instant>& times = given_up[rank_of(source.incarnation)];
    if (const auto later = times.lower_bound(source.delivered.end); later != times.begin()) {
      source.given_up = *std::prev(later);
    }
    return source;
  };
  for (auto& [incarnation, source] : sources) {
    digest.sources.push_back(note_giving_up(source));
    Tail& tail = tails[incarnation];
    if (tail.before.incarnation != 0) digest.last_deliveries.push_back({note_giving_up(tail.before), std::nullopt});
    for (const Entry* entry : tail.messages) {
      Source alone;
      note_delivery(*entry, alone);
      digest.last_deliveries.push_back({note_giving_up(alone), entry->sequence});
    }
  }
}

}  // namespace sennit::chaos
