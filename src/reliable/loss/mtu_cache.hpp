// The largest packet that reaches each machine, as far as any process of this machine knows.
//
// The kernel knows the MTU of each route, and what ICMP has reported since (RFC 1191, RFC 8201). It is asked before the
// first packet is sent. What a session finds out about a black hole is kept here too, so that others need not stall.
#pragma once

#include "paths/machine_notes.hpp"
#include "sennit/datagram_provider.hpp"

namespace sennit::reliable {

class MtuCache {
 public:
  /// `own_bytes` is the largest packet that this endpoint sends to anybody.
  MtuCache(DatagramProvider& provider, paths::MachineNotes& notes, std::size_t own_bytes)
      : provider_(provider), notes_(notes), own_bytes_(own_bytes) {}

  /// The size of packets for a peer with which `agreed_bytes` were agreed.
  std::uint16_t packet_bytes(const Address& peer, std::uint16_t agreed_bytes, Time now);
  /// Asks the provider again, because it has reported a packet as too large. Returns its limit, or 0 if it has none.
  std::uint16_t ask_provider(const Address& peer, Time now);
  /// Call when packets larger than `bytes` have been vanishing on the way to the peer.
  void note_black_hole(const Address& peer, std::uint16_t bytes, Time now);

 private:
  DatagramProvider& provider_;
  paths::MachineNotes& notes_;
  std::size_t own_bytes_;
};

}  // namespace sennit::reliable
