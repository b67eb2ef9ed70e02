#include "sim/world/network.hpp"

#include <algorithm>

#include "base/byte_order.hpp"
#include "base/prefetch.hpp"

namespace sennit::sim {
namespace {

constexpr std::size_t kQuotedBytes = 520;  // By an ICMP error, as Linux makes it.
constexpr Duration kSameHostDelay = std::chrono::microseconds(1);

/// Enough of a packet to tell it from any other: the header, with its checksum, and the end.
std::uint64_t fingerprint(const std::vector<std::byte>& bytes) {
  if (bytes.size() < 16) return bytes.size();
  return mix(load<std::uint64_t>(bytes.data()) + bytes.size()) ^ mix(load<std::uint64_t>(bytes.data() + 8)) ^
         load<std::uint64_t>(bytes.data() + bytes.size() - 8);
}

std::vector<Link> make_links(const Topology& topology) {
  std::vector<Link> links(topology.hosts, Link(topology.link_gbit));
  links.resize(topology.hosts * topology.rails,
               Link(topology.other_rails_gbit != 0 ? topology.other_rails_gbit : topology.link_gbit));
  return links;
}

}  // namespace

Traffic& Traffic::operator+=(const Traffic& other) {
  packets += other.packets;
  wire_bytes += other.wire_bytes;
  device_drops += other.device_drops;
  queue_drops += other.queue_drops;
  socket_drops += other.socket_drops;
  lost += other.lost;
  return *this;
}

void Packet::fire() {
  switch (next_stop) {
    case Stop::trunk:
      return network->enter_trunk(*this);
    case Stop::port:
      return network->enter_port(*this);
    case Stop::socket:
      return network->enter_socket(*this);
  }
}

Network::Network(Scheduler& scheduler, Trace& trace, const Topology& topology, std::uint64_t seed)
    : scheduler_(scheduler),
      trace_(trace),
      topology_(topology),
      network_faults_(seed),
      broken_paths_(topology.path_faults, scheduler.now()),
      adapters_(make_links(topology)),
      ports_(adapters_),
      trunk_{Link(topology.trunk_gbit), Link(topology.trunk_gbit)},
      tunnels_(topology.tunnel_time == Duration::zero() ? 0 : topology.hosts, Tunnel(topology.tunnel_time)),
      listeners_(topology.nodes()),
      exports_(topology.shards),
      sealed_exports_(exports_) {}

Packet& Network::new_packet(Node from, Node to, std::uint8_t flow, std::uint8_t rail) {
  Packet& packet = packets_.take();
  packet.network = this;
  packet.from = from;
  packet.to = to;
  packet.flow = flow;
  packet.rail = rail;
  packet.bounced = false;
  packet.ecn_marked = false;
  packet.bytes.clear();
  return packet;
}

void Network::send(Packet& packet) {
  ++traffic_.packets;
  traffic_.wire_bytes += packet.bytes.size() + kFramingBytes;
  trace_.fold(packet.from, packet.to, fingerprint(packet.bytes));
  const std::uint32_t host = topology_.host_of(packet.from);
  if (host == topology_.host_of(packet.to)) {
    return forward(packet, Packet::Stop::socket, scheduler_.now() + kSameHostDelay);
  }
  ++loads_[host];
  ++loads_[topology_.host_of(packet.to)];
  const Time now = scheduler_.now();
  if (topology_.device_queue_bytes != 0 &&
      adapter_backlog_bytes(packet.from, packet.rail) >= topology_.device_queue_bytes) {
    return drop(packet, traffic_.device_drops, "the device's queue is full");
  }
  const Time sent = tunnels_.empty() ? adapters_[link_of(host, packet.rail)].carry(packet.bytes.size(), now)
                                     : tunnels_[host].carry_out(now);
  const std::uint64_t flow = (std::uint64_t{packet.from} << 24 | packet.to) << 8 | packet.rail << 4 | packet.flow;
  if (broken_paths_.drops(host, topology_.host_of(packet.to), packet.rail, flow, now) ||
      (!tunnels_.empty() && tunnels_[host].is_silent(topology_.host_of(packet.to), now))) {
    return drop(packet, traffic_.lost, "the path is broken");
  }
  broken_paths_.use(host, topology_.host_of(packet.to), now);
  const Time at_switch = sent + topology_.hop();
  if (const std::uint32_t shard = topology_.shard_of(packet.to); shard != topology_.shard_of(packet.from)) {
    first_export_ = std::min(first_export_, at_switch);
    return exports_[shard].push_back({&packet, at_switch});
  }
  const bool crosses_trunk = behind_trunk(packet.from) != behind_trunk(packet.to);
  forward(packet, crosses_trunk ? Packet::Stop::trunk : Packet::Stop::port, at_switch);
}

Time Network::seal_exports() {
  exports_.swap(sealed_exports_);
  return std::exchange(first_export_, kNever);
}

void Network::import_from(Network& other, std::uint32_t this_shard) {
  for (const auto& [packet, at_switch] : other.sealed_exports_[this_shard]) prefetch(packet);
  for (const auto& [packet, at_switch] : other.sealed_exports_[this_shard]) {
    packet->network = this;
    forward(*packet, Packet::Stop::port, at_switch);
  }
  other.sealed_exports_[this_shard].clear();
}

void Network::forward(Packet& packet, Packet::Stop stop, Time when) {
  packet.next_stop = stop;
  scheduler_.schedule_for_good(packet, when);
}

void Network::enter_trunk(Packet& packet) {
  Link& trunk = trunk_[behind_trunk(packet.from)];
  if (!enqueue(packet, trunk.queued_bytes(scheduler_.now())))
    return drop(packet, traffic_.queue_drops, "the trunk's queue is full");
  forward(packet, Packet::Stop::port, trunk.carry(packet.bytes.size(), scheduler_.now()));
}

void Network::enter_port(Packet& packet) {
  const Time now = scheduler_.now();
  const std::uint32_t host = topology_.host_of(packet.to);
  const std::size_t queued =
      tunnels_.empty() ? ports_[link_of(host, packet.rail)].queued_bytes(now) : tunnels_[host].queued_bytes(now);
  const std::uint32_t sender = topology_.host_of(packet.from);
  if (!enqueue(packet, queued)) {
    if (!tunnels_.empty() && tunnels_[host].overflowed(now) >= topology_.tunnel_silent_after) {
      tunnels_[host].silence(sender, now + topology_.tunnel_silent_for);
    }
    return drop(packet, traffic_.queue_drops, "the port's queue is full");
  }
  const Time through =
      tunnels_.empty() ? ports_[link_of(host, packet.rail)].carry(packet.bytes.size(), now) : tunnels_[host].carry(now);
  if (!tunnels_.empty() && tunnels_[host].is_silent(sender, now)) {
    return drop(packet, traffic_.lost, "the tunnel has fallen silent");
  }
  // Network faults strike behind the queue, so that a lost packet has used up its share of the link.
  const Time due = std::max(through, path_opens(packet)) + topology_.hop();
  const NetworkFaults::Fate fate = network_faults_.draw_fate(sender, host, now);
  if (fate.copy_delay != kForever) {
    Packet& copy = new_packet(packet.from, packet.to, packet.flow, packet.rail);
    copy.bytes = packet.bytes;
    copy.bounced = packet.bounced;
    forward(copy, Packet::Stop::socket, due + fate.copy_delay);
  }
  if (fate.lost) return drop(packet, traffic_.lost, "lost");
  if (fate.corrupted) network_faults_.corrupt(packet.bytes);
  forward(packet, Packet::Stop::socket, due + fate.delay);
}

void Network::enter_socket(Packet& packet) {
  packet.arrived = scheduler_.now();
  // They are about to be read, and were written long ago, mostly by another core.
  for (std::size_t at = 0; at < packet.bytes.size(); at += 64) prefetch(&packet.bytes[at]);
  const bool may_bounce = bounces_ && !packet.bounced;
  if (!(packet.bounced && cuts_reject_) &&
      network_faults_.is_cut(packet.from, packet.to, packet.bytes.size(), packet.arrived)) {
    return may_bounce && cuts_reject_ ? turn_back(packet) : drop(packet, traffic_.lost, "cut");
  }
  Listener* listener = listeners_[packet.to];
  if (listener == nullptr && stand_in_ != nullptr && !packet.bounced && stand_in_->offer(packet)) return;
  if (listener == nullptr && may_bounce) return turn_back(packet);
  if (listener == nullptr) return drop(packet, traffic_.lost, "nobody is there");
  if (!listener->offer(packet)) drop(packet, traffic_.socket_drops, "the socket buffer is full");
}

void Network::turn_back(Packet& packet) {
  std::swap(packet.from, packet.to);
  packet.bounced = true;
  packet.bytes.resize(std::min(packet.bytes.size(), kQuotedBytes));
  send(packet);
}

Time Network::path_opens(const Packet& packet) {
  const std::pair hosts(topology_.host_of(packet.from), topology_.host_of(packet.to));
  if (topology_.path_setup == Duration::zero()) return broken_paths_.use(hosts.second, hosts.first, scheduler_.now());
  return paths_.try_emplace(hosts, scheduler_.now() + topology_.path_setup).first->second;
}

bool Network::enqueue(Packet& packet, std::size_t queued_bytes) const {
  if (topology_.ecn_threshold_bytes != 0 && queued_bytes > topology_.ecn_threshold_bytes) packet.ecn_marked = true;
  return queued_bytes + packet.bytes.size() <= topology_.queue_bytes;
}

void Network::drop(Packet& packet, std::uint64_t& count, const char* why) {
  ++count;
  trace_.say("  n{} > n{} {} B dropped: {}", packet.from, packet.to, packet.bytes.size(), why);
  recycle(packet);
}

}  // namespace sennit::sim
