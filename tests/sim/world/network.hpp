// A packet's way:  sender's adapter -> [trunk] -> switch port of the receiving host -> faults -> socket.
// The processes of a host share its adapter and its port. Between them, packets take a short cut that loses nothing.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/pool.hpp"
#include "sim/world/link.hpp"
#include "sim/world/network_faults.hpp"
#include "sim/world/scheduler.hpp"
#include "sim/world/topology.hpp"
#include "sim/world/trace.hpp"
#include "sim/world/tunnel.hpp"

namespace sennit::sim {

class Network;

struct Packet final : Event {
  enum class Stop : std::uint8_t { trunk, port, socket };

  void fire() override;

  Stop next_stop = Stop::port;
  std::uint8_t flow = 0, rail = 0;
  bool ecn_marked = false;
  Node from = 0, to = 0;
  bool bounced = false;  ///< It is on its way back from a port where nobody listens.
  Network* network = nullptr;
  Time arrived;
  std::vector<std::byte> bytes;
};

class Listener {
 public:
  virtual ~Listener() = default;
  /// Returns false if there is no room. Otherwise the listener has the packet until it calls `Network::recycle`.
  virtual bool offer(Packet& packet) = 0;
};

struct Traffic {
  std::uint64_t packets = 0;
  std::uint64_t wire_bytes = 0;
  std::uint64_t device_drops = 0;  ///< At the sender's own full queue.
  std::uint64_t queue_drops = 0;   ///< At a full switch queue.
  std::uint64_t socket_drops = 0;  ///< At a full socket buffer.
  std::uint64_t lost = 0;          ///< To network faults and cuts.

  std::uint64_t overflows() const { return device_drops + queue_drops + socket_drops; }
  Traffic& operator+=(const Traffic& other);
};

class Network {
 public:
  Network(Scheduler& scheduler, Trace& trace, const Topology& topology, std::uint64_t seed);

  const Topology& topology() const { return topology_; }
  BrokenPaths& broken_paths() { return broken_paths_; }
  NetworkFaults& network_faults() { return network_faults_; }
  /// Since the last call.
  Traffic take_traffic() { return std::exchange(traffic_, {}); }
  /// By host: how many packets it has sent to other hosts, or was sent by them, since the last call.
  std::vector<std::uint32_t> take_loads() { return std::exchange(loads_, std::vector<std::uint32_t>(topology_.hosts)); }

  /// From now on, hosts return packets for which nobody listens, as ICMP does. Only with one shard.
  void enable_bounces() { bounces_ = true; }
  /// From now on, so do cuts, as a firewall does that rejects packets.
  void reject_at_cuts() { cuts_reject_ = true; }
  /// It is offered the packets for which nobody listens. Those that it refuses bounce.
  void listen_at_vacant_ports(Listener* listener) { stand_in_ = listener; }
  /// Null: nobody is there.
  void listen(Node node, Listener* listener) { listeners_[node] = listener; }
  std::size_t adapter_backlog_bytes(Node node, std::uint8_t rail) const {
    const std::uint32_t host = topology_.host_of(node);
    const Time now = scheduler_.now();
    return tunnels_.empty() ? adapters_[link_of(host, rail)].queued_bytes(now) : tunnels_[host].outgoing_bytes(now);
  }
  /// An empty packet, to fill and `send`.
  Packet& new_packet(Node from, Node to, std::uint8_t flow = 0, std::uint8_t rail = 0);
  void send(Packet& packet);
  void recycle(Packet& packet) { packets_.give_back(packet); }
  /// Sets aside what was sent to other shards since the last call, and returns when the first of it is due. No shard
  /// may be running.
  Time seal_exports();
  /// Takes over what another shard has set aside for this one. That shard may be running again.
  void import_from(Network& other, std::uint32_t this_shard);

 private:
  friend Packet;

  bool behind_trunk(Node node) const { return topology_.host_of(node) < topology_.hosts_behind_trunk; }
  std::size_t link_of(std::uint32_t host, std::uint8_t rail) const { return rail * topology_.hosts + host; }
  void forward(Packet& packet, Packet::Stop stop, Time when);
  void enter_trunk(Packet& packet);
  void enter_port(Packet& packet);
  void enter_socket(Packet& packet);
  void turn_back(Packet& packet);
  Time path_opens(const Packet& packet);
  /// Returns whether the packet fits the queue, and marks it if the queue is long.
  bool enqueue(Packet& packet, std::size_t queued_bytes) const;
  void drop(Packet& packet, std::uint64_t& count, const char* why);

  Scheduler& scheduler_;
  Trace& trace_;
  Topology topology_;
  NetworkFaults network_faults_;
  BrokenPaths broken_paths_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, Time> paths_;  ///< When each opens, by its two hosts.
  bool bounces_ = false, cuts_reject_ = false;
  Listener* stand_in_ = nullptr;
  Traffic traffic_;
  std::vector<std::uint32_t> loads_ = std::vector<std::uint32_t>(topology_.hosts);
  Pool<Packet> packets_;
  std::vector<Link> adapters_, ports_;  ///< For each rail and host: towards the switch, and back.
  std::array<Link, 2> trunk_;           ///< One for each direction.
  std::vector<Tunnel> tunnels_;         ///< If hosts have them, in place of adapters and ports.
  std::vector<Listener*> listeners_;
  /// By shard: packets, and when they reach the switch.
  std::vector<std::vector<std::pair<Packet*, Time>>> exports_, sealed_exports_;
  Time first_export_ = kNever;
};

}  // namespace sennit::sim
