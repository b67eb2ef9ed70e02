// Rank 0 is a hub, and every other rank has so many endpoints that the hub's peers must share their proofs of liveness.
// Each pair waits for the other with a receive that nothing matches, and only seldom exchanges an atomic.
#include <deque>

#include "record.h"
#include "sennit/sennit.hpp"

namespace {

using namespace sennit;

constexpr int kEndpoints = 128;
constexpr int kPortStride = 100;

struct Pair {
  Endpoint& endpoint;
  Peer peer;
  int rank;
  int index;  ///< Of the endpoint at the rank that is not the hub.
  std::uint64_t watch = 0;
  std::uint64_t atomic = 0;
  std::uint64_t fetched = 0;

  void post() {
    if (watch == 0) {
      watch = record_post("watch", rank, 0, index);
      endpoint.receive(peer, 0, {}, {.context = this}).check();
    }
    if (atomic == 0 && random() % 100 == 0) {
      atomic = record_post("atomic", rank, 0, index);
      endpoint.fetch_add<std::uint64_t>(peer, {RegionKey{kRegionKey}}, 1, fetched, {.context = this}).check();
    }
  }
};

Address address_of(const Arguments& arguments, int rank, int index) {
  Address address = Address::parse(arguments.addresses[rank]).value_or(Address{});
  address.port += kPortStride * index;
  return address;
}

}  // namespace

int main(int count, char** words) {
  const Arguments arguments = begin(count, words);
  std::uint64_t target = arguments.incarnation << 32;
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  const MemoryRegion region(domain, bytes_of(target), {.key = RegionKey{kRegionKey}});
  std::deque<Endpoint> endpoints;
  std::deque<Pair> pairs;
  const bool is_hub = arguments.rank == 0;
  for (int index = 0; index < kEndpoints; ++index) {
    if (!is_hub || index == 0) {
      endpoints.emplace_back(domain, peers, queue,
                             EndpointOptions{.address = address_of(arguments, arguments.rank, index)});
    }
    for (const int rank : std::span(arguments.peers, arguments.peer_count)) {
      pairs.push_back({endpoints.back(), peers.insert(address_of(arguments, rank, is_hub ? index : 0)), rank, index});
    }
  }
  record("open");
  while (closing == 0) {
    for (Pair& pair : pairs) pair.post();
    for (const double end = now() + 0.5; now() < end;) {
      const auto done = queue.next(std::chrono::milliseconds(100));
      if (!done) continue;
      Pair& pair = *static_cast<Pair*>(done->context);
      record_done(std::exchange(done->operation == Operation::atomic ? pair.atomic : pair.watch, 0),
                  name(done->status.code()).data(), static_cast<int>(done->status.outcome()), pair.fetched, 0, 1);
    }
  }
  record("ended");
  _exit(0);
}
