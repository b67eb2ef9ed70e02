// The shape of the simulated cluster: hosts around one switch, and perhaps a narrow trunk in the middle of it.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "sennit/address.hpp"
#include "sennit/time.hpp"
#include "sim/world/broken_paths.hpp"

namespace sennit::sim {

/// A place where a process can run. Nodes are numbered host by host, and each has one address for good.
using Node = std::uint32_t;

/// Ethernet's preamble, header, checksum and gap, then IPv4 and UDP.
inline constexpr std::size_t kFramingBytes = 38 + 20 + 8;

struct Topology {
  std::uint32_t hosts = 2;
  std::uint32_t nodes_per_host = 1;
  double link_gbit = 10;
  /// Each host has an adapter on each of so many networks, between which nothing passes.
  std::uint32_t rails = 1;
  double other_rails_gbit = 0;                          ///< If not 0, the rate of all but the first.
  Duration round_trip = std::chrono::microseconds(50);  ///< With empty queues and packets of no length.
  std::size_t queue_bytes = 128 << 10;                  ///< In front of each switch port, and of the trunk.
  /// If not 0, a packet that finds more than this in such a queue is marked with ECN.
  std::size_t ecn_threshold_bytes = 0;
  /// Packets from one host to another are held until so long after the first, as when a tunnel is set up on demand.
  Duration path_setup{};
  PathFaults path_faults{};
  /// If not 0, each host has a `Tunnel` that takes so long for a packet, in place of its link.
  Duration tunnel_time{};
  /// Once a tunnel's queue has kept overflowing for so long, each host that loses a packet there is cut off from it,
  Duration tunnel_silent_after = kForever;
  Duration tunnel_silent_for = std::chrono::seconds(15);  ///< in both directions and for this long.
  /// If not 0, sockets never push back, and a host silently drops what it sends beyond so many queued bytes.
  std::size_t device_queue_bytes = 0;
  /// If not 0, the first so many hosts reach the others through a trunk of `trunk_gbit` each way.
  std::uint32_t hosts_behind_trunk = 0;
  double trunk_gbit = 10;
  /// The hosts are dealt out, in blocks, to so many worlds that run side by side. With a trunk there is only one.
  std::uint32_t shards = 1;

  Node nodes() const { return hosts * nodes_per_host; }
  std::uint32_t host_of(Node node) const { return node / nodes_per_host; }
  std::uint32_t shard_of(Node node) const { return shards == 1 ? 0 : host_of(node) * shards / hosts; }
  /// From an adapter to the switch, and from there to a socket.
  Duration hop() const { return round_trip / 4; }

  /// Each further flow has a port after those of all the host's nodes.
  Address address_of(Node node, std::uint8_t flow = 0, std::uint8_t rail = 0) const {
    const std::uint32_t port = kFirstPort + flow * nodes_per_host + node % nodes_per_host;
    return Address::ipv4(kFirstHost + (rail << 24) + host_of(node), static_cast<std::uint16_t>(port));
  }
  bool has_node_at(const Address& address, std::uint8_t rail = 0) const {
    return node_at(address) < nodes() && address_of(node_at(address), 0, rail) == address;
  }
  Node node_at(const Address& address) const {
    const std::uint32_t host = address.ip[13] << 16 | address.ip[14] << 8 | address.ip[15];
    return host * nodes_per_host + (address.port - kFirstPort);
  }

  static constexpr std::uint32_t kFirstHost = 10 << 24;
  static constexpr std::uint16_t kFirstPort = 7000;
};

}  // namespace sennit::sim
