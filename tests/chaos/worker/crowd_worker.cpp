#include <deque>
#include <map>
#include <sennit/sennit.hpp>

#include "chaos/worker/life.hpp"
#include "chaos/worker/planted_bugs.hpp"

namespace sennit::chaos {
namespace {

constexpr int kEndpoints = 128;
/// Between the ports of one rank's endpoints, and so the most ranks that there can be.
constexpr int kPortStride = 100;
constexpr Instant kRound = 400 * kMillisecond;

/// An endpoint of ours and one of another rank's.
struct Pair {
  Endpoint& endpoint;
  Peer peer;
  const Entry* watch = nullptr;
};

struct Partner {
  std::vector<Pair> pairs;
  const Entry* addition = nullptr;
};

bool is_pending(const Entry* entry) { return entry != nullptr && entry->ended == 0; }

std::size_t counter_of(std::size_t plot) {
  return offsetof(Region, plots) + plot * sizeof(Plot) + offsetof(Plot, counter);
}

Address address_of(const Life& life, Rank rank, int index) {
  Address address = life.roster[rank];
  address.port += kPortStride * index;
  return address;
}

void post_round(const Life& life, AddressVector& peers, Rank rank, Partner& partner, Prng& prng) {
  for (Pair& pair : partner.pairs) {
    if (is_pending(pair.watch)) continue;
    Entry& entry = life.record.add(Entry{.posted = wall_clock(), .rank = rank, .kind = Kind::watch});
    pair.endpoint.receive(pair.peer, 0, {}, {.context = &entry}).check();
    pair.watch = &entry;
  }
  const IncarnationId target = life.announced_at(rank);
  if (is_pending(partner.addition) || target == 0) return;
  const RemoteAddress counter{RegionKey(target), counter_of(rank == 0 ? life.rank - 1 : 0)};
  Pair& pair = partner.pairs[prng.below(kEndpoints)];
  Entry& entry =
      life.record.add(Entry{.posted = wall_clock(), .incarnation = target, .rank = rank, .kind = Kind::fetch_add});
  const std::uint64_t addend = is_planted("adds-twice") ? 2 : 1;
  peers.forget_keys(pair.peer).check();  // Each incarnation chooses another.
  pair.endpoint.fetch_add<std::uint64_t>(pair.peer, counter, addend, entry.value, {.context = &entry}).check();
  partner.addition = &entry;
}

void complete(const Completion& done) {
  Entry& entry = *static_cast<Entry*>(done.context);
  if (entry.kind == Kind::watch && is_planted("hides-a-death")) return;
  if (entry.kind == Kind::fetch_add && is_planted("fetches-zero")) entry.value = 0;
  if (entry.ended != 0) entry.flaw = Flaw::completed_again;
  entry.code = done.status.code();
  entry.outcome = done.status.outcome();
  std::atomic_signal_fence(std::memory_order_seq_cst);
  entry.ended = wall_clock();
}

}  // namespace

void live_in_crowd(const Life& life, Prng prng) {
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  const bool is_hub = life.rank == 0;
  // The direct adapter registers it for each endpoint, so it ends with the last counter that is used.
  const Bytes counters =
      bytes_of(life.record.memory().region).first(counter_of(is_hub ? life.roster.size() - 2 : 0) + 8);
  const MemoryRegion region(domain, counters, {.key = RegionKey(life.record.facts().incarnation)});
  std::deque<Endpoint> endpoints;
  for (int index = 0; index < (is_hub ? 1 : kEndpoints); ++index) {
    endpoints.emplace_back(domain, peers, queue, EndpointOptions{.address = address_of(life, life.rank, index)});
  }
  std::map<Rank, Partner> partners;
  const Rank end = is_hub ? Rank(life.roster.size()) : Rank{1};
  for (Rank rank = is_hub ? 1 : 0; rank < end; ++rank) {
    life.add_neighbour(rank);
    for (int index = 0; index < kEndpoints; ++index) {
      partners[rank].pairs.push_back(
          {endpoints[is_hub ? 0 : index], peers.insert(address_of(life, rank, is_hub ? index : 0), Identity::kFirst)});
    }
  }
  life.announce();
  while (!life.asked_to_close) {
    for (auto& [rank, partner] : partners) post_round(life, peers, rank, partner, prng);
    for (const Instant end = wall_clock() + kRound; wall_clock() < end; life.signs.turn(wall_clock())) {
      if (const std::optional<Completion> done = queue.next(std::chrono::milliseconds(20))) complete(*done);
    }
  }
  std::_Exit(0);  // To close so many endpoints one after another could take minutes.
}

}  // namespace sennit::chaos
