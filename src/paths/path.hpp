#pragma once

#include <cstdint>

#include "base/byte_order.hpp"
#include "base/random.hpp"
#include "sennit/address.hpp"
#include "sennit/buffers.hpp"
#include "wire/envelope.hpp"

namespace sennit::paths {

/// One way for packets to reach a peer. The default path is the peer's own address, from adapter 0 on flow 0.
struct Path {
  Address next_hop{};  ///< The address that packets are sent to: one of the peer's adapters, or a relay.
  std::uint8_t adapter = 0;
  std::uint8_t flow = 0;
  std::uint8_t reply_flow = 0;  ///< The flow on which the peer is asked to answer.
  bool relayed = false;

  /// Whether the two paths join the same adapters or relay, and so differ at most in their flows.
  bool same_ends(const Path& other) const {
    return next_hop == other.next_hop && adapter == other.adapter && relayed == other.relayed;
  }
  bool operator==(const Path&) const = default;
};

/// All that the packet builder needs to know of a path.
struct Departure {
  Address to{};
  std::uint8_t adapter = 0;
  std::uint8_t flow = 0;
  /// The bytes that go in front of each packet and count in its size, if any. Valid until the next departure.
  ConstBytes envelope{};
  /// Which of the peer's striped paths the burst takes. It is 0 for the main path, and without striping.
  std::uint8_t lane = 0;
  /// The key with which each packet must be bound to its envelope, if it is going to a relay. Otherwise null.
  const wire::EnvelopeKey* relay_key = nullptr;
  bool ecn = false;     ///< Whether the packets are sent as ECN-capable.
  bool offload = true;  ///< Whether several packets may share a burst.
};

/// A hash of an IP address. The processes of a machine share their broken links, their tunnels and their neighbour
/// entries.
enum class Machine : std::uint64_t {};

inline Machine machine_of(const Address& address) {
  const auto halves = load<std::array<std::uint64_t, 2>>(reinterpret_cast<const std::byte*>(address.ip.data()));
  return Machine{mix(mix(halves[0]) ^ halves[1])};
}

struct AddressHash {
  std::size_t operator()(const Address& address) const {
    return static_cast<std::size_t>(machine_of(address)) + address.port;
  }
};

}  // namespace sennit::paths
