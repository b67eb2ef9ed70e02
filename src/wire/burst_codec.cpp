#include "wire/burst_codec.hpp"

#include "base/random.hpp"

namespace sennit::wire {
namespace {

Bytes packet_at(Bytes packets, std::size_t packet_bytes, std::size_t index) {
  return packets.subspan(index * packet_bytes, std::min(packet_bytes, packets.size() - index * packet_bytes));
}

/// The packets that are full, which are all or all but the last.
PacketRun full_packets(Bytes packets, std::size_t packet_bytes, std::size_t count, const std::byte* ahead) {
  return {packets.data(), packet_bytes, count * packet_bytes == packets.size() ? count : count - 1, packet_bytes,
          ahead};
}

}  // namespace

BurstCodec::BurstCodec(const Secret& job_key, const KeyName& name)
    : key_(job_key, name),
      key_id_(mix(name.sender_nonce + mix(name.receiver_nonce + mix(name.sender_incarnation))) | 1) {}

void BurstCodec::protect(Bytes packets, std::size_t packet_bytes, std::uint64_t number,
                         std::span<const std::byte* const> bodies) const {
  if (key_) {
    const PacketRun run = full_packets(packets, packet_bytes, bodies.size(), nullptr);
    if (run.count != 0) key_.seal(run, number, bodies.first(run.count));
    if (run.count != bodies.size())
      key_.seal(packet_at(packets, packet_bytes, run.count), number + run.count, bodies.back());
    return;
  }
  for (std::size_t index = 0; index < bodies.size(); ++index) {
    const Bytes packet = packet_at(packets, packet_bytes, index), body = packet.subspan(Header::kBytes);
    if (bodies[index] == body.data()) {
      add_checksum(packet);
    } else {
      Checksum checksum;
      checksum.add(packet.first(Header::kBytes).subspan(kChecksumBytes));
      store(packet.data(), checksum.add_copy({bodies[index], body.size()}, body.data()).value());
    }
  }
}

[[gnu::flatten]] Opened BurstCodec::open(Bytes packets, std::size_t packet_bytes, const std::byte* ahead) const {
  Opened opened{.bytes = {}, .count = 1, .key_id = key_id_};
  Header next = packets.size() >= Header::kBytes ? read_header(packets, 0) : Header{};
  for (; opened.count < Opened::kMostPackets && opened.count * packet_bytes < packets.size(); ++opened.count) {
    const ConstBytes packet = packet_at(packets, packet_bytes, opened.count);
    if (packet.size() < overhead_bytes() || !belongs_to_session(packet)) break;
    next.offset += packet_bytes - overhead_bytes();
    const Header header = read_header(packet, next.offset);
    if (header.session_id != next.session_id || header.has_hello) break;
    const bool continues = header == next && packet.size() == packet_bytes && !header.has_ack &&
                           !header.retransmission && !header.is_filler &&
                           (!key_ || PacketKey::number_of(packet) ==
                                         PacketKey::number_of(packet_at(packets, packet_bytes, opened.count - 1)) + 1);
    opened.continuing |= std::uint64_t{continues} << opened.count;
    next = header;
  }
  packets = packets.first(std::min(packets.size(), opened.count * packet_bytes));
  opened.bytes = packets;

  std::array<bool, Opened::kMostPackets> authentic{};
  const PacketRun run = full_packets(packets, packet_bytes, opened.count, ahead);
  if (key_ && run.count != 0) key_.open(run, authentic);
  if (key_ && run.count != opened.count) authentic[run.count] = key_.open(packet_at(packets, packet_bytes, run.count));
  for (std::size_t index = 0; index < opened.count; ++index) {
    const bool is_intact = key_ ? authentic[index] : checksum_holds(packet_at(packets, packet_bytes, index));
    opened.damaged |= std::uint64_t{!is_intact} << index;
  }
  opened.continuing &= ~(opened.damaged | opened.damaged << 1);
  return opened;
}

}  // namespace sennit::wire
