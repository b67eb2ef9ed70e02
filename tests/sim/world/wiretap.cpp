#include "sim/world/wiretap.hpp"

#include "base/random.hpp"
#include "sim/world/violation.hpp"
#include "wire/hello.hpp"
#include "wire/packet_key.hpp"
#include "wire/session_packet.hpp"

namespace sennit::sim {

void Wiretap::read(Node from, ConstBytes packet) {
  if (!wire::belongs_to_session(packet)) return;
  const wire::Header header = wire::read_header(packet, 0);
  if (header.has_hello) packet = packet.first(packet.size() - wire::Hello::kBytes);
  const bool has_checksum = load<std::uint32_t>(packet.data()) != 0;
  if (has_checksum || packet.size() < wire::Header::kBytes + wire::PacketKey::kTrailerBytes)
    throw Violation("sealed", "n{} sent a packet of {} B in the clear", from, packet.size());
  const std::uint64_t number = wire::PacketKey::number_of(packet);
  const auto tag = load<std::uint64_t>(packet.last(sizeof(std::uint64_t)).data());
  if (tags_.try_emplace(mix(header.session_id) + number, tag).first->second != tag)
    throw Violation("sealed", "n{} gave two packets of one session the number {}", from, number);
}

}  // namespace sennit::sim
