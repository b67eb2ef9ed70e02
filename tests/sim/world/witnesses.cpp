#include "sim/world/witnesses.hpp"

namespace sennit::sim {
namespace {

using fabric::Witness;

// From an exit until the launcher has seen it.
constexpr Duration kSweepDelay = std::chrono::milliseconds(20);
constexpr std::uint64_t kFreshPorts = 15;  // As many flows as the network tells apart.

}  // namespace

void Witnesses::enable() {
  enabled_ = true;
  network_.listen_at_vacant_ports(this);
}

void Witnesses::opened(Node node, std::uint64_t incarnation) {
  if (enabled_) entries_[node] = {.notice = {network_.topology().address_of(node), incarnation}};
}

void Witnesses::met(Node node, const Address& peer) {
  if (!entries_.contains(node)) return;
  std::deque<Address>& peers = entries_[node].peers;
  peers.push_back(peer);
  if (peers.size() > fabric::EndpointTable::kRecentPeers) peers.pop_front();
}

void Witnesses::leave_last_words(Node node, std::uint64_t words) {
  if (entries_.contains(node)) entries_[node].notice.last_words = words;
}

void Witnesses::closed(Node node, bool in_order) {
  if (!entries_.contains(node)) return;
  Entry& entry = entries_[node];
  entry.closed = true;
  if (in_order && entry.notice.last_words == 0) entry.peers.clear();
  sweep_within(kSweepDelay);
}

void Witnesses::sweep_within(Duration delay) {
  const Time due = scheduler_.now() + delay;
  if (due < scheduler_.time_of(*this)) scheduler_.schedule(*this, due);
}

void Witnesses::suspect(Node node, std::uint64_t incarnation) {
  if (entries_.contains(node)) return;
  opened(node, incarnation);
  closed(node, true);
}

void Witnesses::forget(std::uint32_t host) {
  std::erase_if(entries_, [&](const auto& entry) { return network_.topology().host_of(entry.first) == host; });
}

void Witnesses::fire() {
  for (auto& [node, entry] : entries_) {
    if (!entry.closed || entry.announcements == Witness::kAnnouncements) continue;
    if (++entry.announcements < Witness::kAnnouncements) sweep_within(Witness::kPeriod);
    for (const Address& peer : entry.peers) send(node, peer, wire::sign(entry.notice, key_));
  }
}

bool Witnesses::offer(Packet& packet) {
  const auto found = entries_.find(packet.to);
  if (found == entries_.end() || found->second.announcements == 0) return false;
  const Topology& topology = network_.topology();
  const auto reply =
      wire::answer_for(found->second.notice, topology.address_of(packet.from, packet.flow), packet.bytes, key_);
  // Only the first adapter is witnessed. A corrupted packet may name a port that the simulator does not have.
  if (reply && reply->to == topology.address_of(packet.from) && packet.rail == 0) {
    const auto flow = Witness::takes_another_flow(*reply, random_) ? 1 + random_.below(kFreshPorts) : 0;
    send(packet.to, reply->to, reply->packet, static_cast<std::uint8_t>(flow));
  }
  network_.recycle(packet);
  return true;
}

void Witnesses::send(Node from, const Address& to, ConstBytes bytes, std::uint8_t flow) {
  Packet& packet = network_.new_packet(from, network_.topology().node_at(to), flow);
  packet.bytes.assign(bytes.begin(), bytes.end());
  network_.send(packet);
}

}  // namespace sennit::sim
