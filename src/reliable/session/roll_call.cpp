#include "reliable/session/roll_call.hpp"

#include <algorithm>

#include "wire/cursor.hpp"

namespace sennit::reliable {
namespace {

using Neighbour = SharedLiveness::Neighbour;

constexpr std::size_t kEntryBytes = 2 + Neighbour::kIncarnationBytes + 1;

}  // namespace

void write_roll_call(SharedState& shared, PeerIndex peer, Bytes padding, Time now) {
  std::ranges::fill(padding, std::byte{0});
  const SharedLiveness* machine = shared.liveness.contract().shared_for(peer);
  if (machine == nullptr) return;
  // If they do not all fit, each answer lists others.
  for (const Neighbour& neighbour : machine->awake(shared.network.random.next(), now)) {
    if (padding.size() < kEntryBytes) return;
    wire::Writer(padding.data())
        .put<2>(neighbour.port)
        .put<Neighbour::kIncarnationBytes>(neighbour.incarnation)
        .put<1>(neighbour.age.count());
    padding = padding.subspan(kEntryBytes);
  }
}

void take_roll_call(SharedState& shared, PeerIndex peer, ConstBytes padding, Time asked, Time now) {
  shared.liveness.contract().machine_answered(peer, asked, now);
  Address address = shared.peers.address_of(peer);
  for (; padding.size() >= kEntryBytes; padding = padding.subspan(kEntryBytes)) {
    wire::Reader reader(padding.data());
    address.port = static_cast<std::uint16_t>(reader.get<2>());
    if (address.port == 0) return;
    const std::uint64_t incarnation = reader.get<Neighbour::kIncarnationBytes>();
    const Neighbour::Age age(reader.get<1>());
    const auto listed = shared.peers.find(address);
    const Session* session = listed ? shared.sessions.all().find(*listed) : nullptr;
    if (session == nullptr) continue;
    const bool any_incarnation = session->state == Session::State::connecting;
    if (any_incarnation || Neighbour::part_of(session->peer_incarnation) == incarnation) {
      shared.liveness.vouch(*listed, asked - age, now);
    }
  }
}

}  // namespace sennit::reliable
