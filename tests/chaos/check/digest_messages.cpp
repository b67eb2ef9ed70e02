// What became of each message, at its sender and at its receiver; and the order of matching (P2).
#include <algorithm>

#include "chaos/check/digest.hpp"
#include "chaos/record/stamp.hpp"

namespace sennit::chaos {
namespace {

using Fate = MessageRun::Fate;
/// A message's sender and number. One rank's messages must match in this order.
using Place = std::pair<IncarnationId, std::uint32_t>;

class MessageDigester {
 public:
  MessageDigester(const Record& record, std::uint32_t sample, Digest& digest)
      : record_(record), sample_(sample), digest_(digest) {}

  /// In the order of posting.
  void add(const Entry& entry) {
    if (is_send(entry.kind) && entry.kind != Kind::oversized) sent(entry);
    if (entry.kind == Kind::discard && !entry.succeeded())
      mark(entry.incarnation, own_rank(), Fate::perhaps_discarded, entry);
    if ((is_receive(entry.kind) || entry.kind == Kind::discard) && entry.succeeded() && entry.incarnation != 0)
      taken(entry);
    if (is_receive(entry.kind) && entry.ended == 0) {
      entry.kind == Kind::multi_receive ? unreleased_.push_back(entry) : look_in_buffer(entry);
    }
  }

  void finish() {
    for (const Entry& entry : unreleased_) search_buffer(entry);
    for (const auto& [key, numbers] : runs_) {
      const auto& [sender, to, fate] = key;
      for (const auto& [begin, end] : numbers) digest_.runs.push_back({sender, {begin, end}, to, fate});
    }
  }

 private:
  Rank own_rank() const { return rank_of(digest_.incarnation()); }

  /// Returns false if it was marked so before.
  bool mark(IncarnationId sender, Rank to, Fate fate, const Entry& entry) {
    Spans& numbers = runs_[{sender, to, fate}];
    const Span number{entry.sequence, std::int64_t{entry.sequence} + 1};
    const bool fresh = numbers.overlap(number) == 0;
    numbers.add(number);
    return fresh;
  }

  void sent(const Entry& entry) {
    mark(digest_.incarnation(), entry.rank, Fate::posted, entry);
    if (entry.kind == Kind::inject) mark(digest_.incarnation(), entry.rank, Fate::injected, entry);
    if (entry.did_not_happen()) mark(digest_.incarnation(), entry.rank, Fate::did_not_happen, entry);
    if (!entry.succeeded()) return;
    mark(digest_.incarnation(), entry.rank, Fate::succeeded, entry);
    if (entry.sequence % sample_ == 0)
      digest_.times.push_back({digest_.incarnation(), entry.ended, entry.sequence, entry.rank});
  }

  // The worker was killed with this receive pending. Its sender may have been told of success all the same.
  void look_in_buffer(Entry entry) {
    const std::optional<Stamp> stamp = whole_payload(buffer_of(entry, kRoles[entry.slot].capacity), own_rank());
    if (!stamp) return keep_scrap(entry);
    entry.incarnation = stamp->incarnation;
    entry.sequence = stamp->sequence;
    entry.lane = stamp->lane;
    ++digest_.totals.found_after_death;
    taken(entry);
  }

  void keep_scrap(const Entry& entry) {
    const Role& role = kRoles[entry.slot];
    if (!role.takes_tiny()) return;
    Scrap& scrap = digest_.scraps.emplace_back(Scrap{.from = role.any_source ? kAnyPeer : Peer(entry.rank)});
    std::ranges::copy(buffer_of(entry, scrap.bytes.size()), scrap.bytes.begin());
  }

  // The kill may have come while its messages were being recorded, so one that is known already is no duplicate.
  void search_buffer(Entry entry) {
    for (ConstBytes rest = buffer_of(entry, kMultiReceiveBytes); rest.size() >= kSmallestPayload;) {
      const std::optional<Stamp> stamp = whole_payload(rest, own_rank());
      rest = rest.subspan(stamp ? stamp->size : 1);
      if (!stamp) continue;
      entry.sequence = stamp->sequence;
      mark(stamp->incarnation, own_rank(), Fate::taken, entry);
    }
  }

  ConstBytes buffer_of(const Entry& entry, std::size_t size) const {
    return {reinterpret_cast<const std::byte*>(&record_.memory()) + entry.value, size};
  }

  void taken(const Entry& entry) {
    if (!mark(entry.incarnation, own_rank(), Fate::taken, entry)) {
      return digest_.verdict.violation(Check::not_twice, "{}: it had been received",
                                       describe(digest_.incarnation(), entry));
    }
    if (entry.sequence % sample_ == 0) {
      digest_.times.push_back({entry.incarnation, entry.posted, entry.sequence, own_rank(), true});
    }
    const Place place{entry.incarnation, entry.sequence};
    std::array<Place, kLanes>& floors = floors_[rank_of(entry.incarnation)];
    if (entry.lane < kLanes && place < floors[entry.lane]) {
      const auto& [sender, number] = floors[entry.lane];
      digest_.verdict.violation(sender == entry.incarnation ? Check::ordered : Check::fresh,
                                "{}: an earlier receive that could have had it got number {} of {}",
                                describe(digest_.incarnation(), entry), number, incarnation_text(sender));
    }
    for (std::uint8_t lane = 0; lane < kLanes; ++lane) {
      if (kRoles[entry.slot].takes(lane)) floors[lane] = std::max(floors[lane], place);
    }
  }

  const Record& record_;
  std::uint32_t sample_;
  Digest& digest_;
  std::vector<Entry> unreleased_;
  std::map<std::tuple<IncarnationId, Rank, Fate>, Spans> runs_;
  /// For each rank and lane, the latest message that went to a receive which could also match that lane.
  std::map<Rank, std::array<Place, kLanes>> floors_;
};

}  // namespace

void digest_messages(const Record& record, std::uint32_t sample, Digest& digest) {
  MessageDigester digester(record, sample, digest);
  for (const Entry& entry : record.entries()) digester.add(entry);
  digester.finish();
}

}  // namespace sennit::chaos
