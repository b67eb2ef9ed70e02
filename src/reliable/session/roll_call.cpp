#include "reliable/session/roll_call.hpp"

#include <algorithm>

#include "wire/cursor.hpp"

namespace sennit::reliable {
namespace {

using Neighbour = SharedLiveness::Neighbour;

constexpr std::size_t kEntryBytes = 2 + Neighbour::kIncarnationBytes + 1;

}  // namespace

void RollCall::write(PeerIndex peer, Bytes padding, Time now) {
  std::ranges::fill(padding, std::byte{0});
  const SharedLiveness* machine = liveness_.contract().shared_for(peer);
  if (machine == nullptr) return;
  // If they do not all fit, each answer lists others.
  for (const Neighbour& neighbour : machine->awake(random_.next(), now)) {
    if (padding.size() < kEntryBytes) return;
    wire::Writer(padding.data())
        .put<2>(neighbour.port)
        .put<Neighbour::kIncarnationBytes>(neighbour.incarnation)
        .put<1>(neighbour.age.count());
    padding = padding.subspan(kEntryBytes);
  }
}

void RollCall::take(PeerIndex peer, ConstBytes padding, Time asked, Time now) {
  liveness_.contract().machine_answered(peer, asked, now);
  Address address = sessions_.address_of(peer);
  for (; padding.size() >= kEntryBytes; padding = padding.subspan(kEntryBytes)) {
    wire::Reader reader(padding.data());
    address.port = static_cast<std::uint16_t>(reader.get<2>());
    if (address.port == 0) return;
    const std::uint64_t incarnation = reader.get<Neighbour::kIncarnationBytes>();
    const Neighbour::Age age(reader.get<1>());
    const auto listed = sessions_.peer_at(address);
    const Session* session = listed ? sessions_.find(*listed) : nullptr;
    if (session == nullptr) continue;
    const bool any_incarnation = session->state == Session::State::connecting;
    if (any_incarnation || Neighbour::part_of(session->peer_incarnation) == incarnation) {
      liveness_.vouch(*listed, asked - age, now);
    }
  }
}

}  // namespace sennit::reliable
