#include "sim/world/socket.hpp"

#include <algorithm>

#include "sim/world/violation.hpp"

namespace sennit::sim {

class Socket::Lane final : public DatagramLane {
 public:
  explicit Lane(Socket& socket) : socket_(socket) {}

  bool send(const Burst& burst) override {
    return !socket_.world_.random.chance(socket_.options_.lane_refusal) && socket_.Socket::send({&burst, 1}) != 0;
  }
  bool receive(Bytes space, Arrival& arrival) override {
    if (socket_.Socket::receive({&arrival, 1}) == 0) return false;
    arrival.bytes = {space.data(), std::copy_n(arrival.bytes.data(), arrival.bytes.size(), space.data())};
    return true;
  }

 private:
  Socket& socket_;
};

std::unique_ptr<DatagramLane> Socket::open_lane(std::size_t /*number*/) {
  return options_.has_lanes ? std::make_unique<Lane>(*this) : nullptr;
}

Socket::Socket(World& world, Node node, const SocketOptions& options) : world_(world), node_(node), options_(options) {
  world_.network.listen(node_, this);
}

Socket::~Socket() {
  world_.network.listen(node_, nullptr);
  for (Packet* packet : packets_) world_.network.recycle(*packet);
}

std::vector<Address> Socket::adapters() const {
  std::vector<Address> addresses(world_.topology().rails);
  for (std::size_t rail = 0; rail < addresses.size(); ++rail)
    addresses[rail] = world_.topology().address_of(node_, 0, rail);
  return addresses;
}

std::size_t Socket::send(std::span<const Burst> bursts) {
  std::size_t accepted = 0;
  const bool pushes_back = world_.topology().device_queue_bytes == 0;
  while (accepted < bursts.size() && (!pushes_back || world_.network.adapter_backlog_bytes(
                                                          node_, bursts[accepted].adapter) < options_.send_bytes)) {
    check_limits(bursts[accepted]);
    emit(bursts[accepted++]);
  }
  work_ += static_cast<double>(accepted);
  return accepted;
}

void Socket::check_limits(const Burst& burst) const {
  std::size_t total = 0;
  for (const BurstPiece& piece : burst.pieces) total += piece.bytes.size();
  const ProviderLimits& limits = options_.limits;
  if (total == 0 || burst.packet_bytes > limits.packet_bytes || burst.pieces.size() > limits.burst_pieces ||
      total > burst.packet_bytes * limits.burst_packets || burst.flow >= limits.flows) {
    throw Violation("provider-limits", "n{} sent a burst of {} B in {} pieces, to be cut every {} B", node_, total,
                    burst.pieces.size(), burst.packet_bytes);
  }
}

void Socket::emit(const Burst& burst) {
  if (!world_.topology().has_node_at(burst.to, burst.adapter)) return;
  const Node to = world_.topology().node_at(burst.to);
  Packet* packet = nullptr;
  for (const BurstPiece& piece : burst.pieces) {
    for (ConstBytes rest = piece.bytes; !rest.empty();) {
      if (packet == nullptr) packet = &world_.network.new_packet(node_, to, burst.flow, burst.adapter);
      const ConstBytes part = rest.first(std::min(rest.size(), burst.packet_bytes - packet->bytes.size()));
      packet->bytes.insert(packet->bytes.end(), part.begin(), part.end());
      rest = rest.subspan(part.size());
      if (packet->bytes.size() == burst.packet_bytes) put_on_wire(*std::exchange(packet, nullptr));
    }
  }
  if (packet != nullptr) put_on_wire(*packet);
}

void Socket::put_on_wire(Packet& packet) {
  // Within a host, a carrier also sends on what a bundle has brought, which the network may have damaged.
  if (wiretap_ && world_.topology().host_of(packet.to) != world_.topology().host_of(node_))
    wiretap_->read(node_, packet.bytes);
  world_.network.send(packet);
}

bool Socket::offer(Packet& packet) {
  if (waiting_bytes_ + charge(packet) > options_.limits.receive_bytes) return ++drops_.by_kernel, false;
  waiting_bytes_ += charge(packet);
  packets_.push_back(&packet);
  owner_->packet_waiting();
  return true;
}

std::size_t Socket::receive(std::span<Arrival> arrivals) {
  recycle_taken();
  std::size_t count = 0;
  while (count < arrivals.size() && has_waiting()) arrivals[count++] = next_arrival();
  work_ += static_cast<double>(count) / 4;
  return count;
}

Arrival Socket::next_arrival() {
  const std::size_t start = taken_;
  Packet& first = take();
  const std::size_t packet_bytes = first.bytes.size();
  const auto continues = [&](const Packet& next) {
    return next.from == first.from && next.flow == first.flow && next.rail == first.rail &&
           next.ecn_marked == first.ecn_marked && !first.bounced && !next.bounced && !next.bytes.empty() &&
           next.bytes.size() <= packet_bytes && packets_[taken_ - 1]->bytes.size() == packet_bytes &&
           taken_ - start < options_.limits.burst_packets;
  };
  while (options_.merges && has_waiting() && continues(*packets_[taken_])) take();
  return {.from = world_.topology().address_of(first.from, first.bounced ? 0 : first.flow, first.rail),
          .bytes = taken_ - start == 1 ? first.bytes : merge(std::span(packets_).subspan(start, taken_ - start)),
          .packet_bytes = packet_bytes,
          .at = options_.stamps ? std::optional(options_.clock.read(first.arrived)) : std::nullopt,
          .bounced = first.bounced,
          .ecn_marked = first.ecn_marked,
          .adapter = first.rail};
}

// Not into the first packet: in time every packet of the network's pool would have grown to a whole burst.
std::vector<std::byte>& Socket::merge(std::span<Packet* const> run) {
  std::vector<std::byte>& merged = merged_.emplace_back();
  merged.reserve(run.size() * run.front()->bytes.size());
  for (const Packet* packet : run) merged.insert(merged.end(), packet->bytes.begin(), packet->bytes.end());
  return merged;
}

Packet& Socket::take() {
  Packet& packet = *packets_[taken_++];
  waiting_bytes_ -= charge(packet);
  world_.trace.say("  n{} > n{} {} B", packet.from, packet.to, packet.bytes.size());
  return packet;
}

bool Socket::prepare_to_sleep() {
  recycle_taken();
  return !has_waiting();
}

void Socket::recycle_taken() {
  merged_.clear();
  for (Packet* packet : std::span(packets_).first(taken_)) world_.network.recycle(*packet);
  packets_.erase(packets_.begin(), packets_.begin() + static_cast<std::ptrdiff_t>(std::exchange(taken_, 0)));
}

}  // namespace sennit::sim
