#include "reliable/packet_protection.hpp"

#include <utility>

#include "base/assert.hpp"

namespace sennit::reliable {

PacketProtection::PacketProtection(bool encrypt, const Secret& job_key, std::uint64_t incarnation,
                                   Statistics& statistics)
    : cipher_(encrypt ? std::make_optional<wire::Cipher>(job_key) : std::nullopt),
      incarnation_(incarnation),
      statistics_(statistics) {}

PacketProtection::Numbers PacketProtection::resume(const Session& session) {
  if (!cipher_) return {};
  return {cipher_->first_unused_number(), wire::ReplayWindow(session.active.replay_floor())};
}

void PacketProtection::suspend(Session& session, const Numbers& numbers) {
  session.active = ActiveLink::idle(numbers.received.next());
}

void PacketProtection::restart(Session& session, Numbers* numbers) {
  if (numbers == nullptr) return suspend(session, {});
  numbers->received = {};
}

void PacketProtection::seal(PacketBuilder& packet_builder, SendStream& stream, wire::Range range, bool with_ack,
                            const Session& session, Numbers& numbers) {
  SENNIT_ASSERT(session.state == Session::State::open);
  if (!cipher_) {
    stream.read(range, [&](ConstBytes bytes, std::optional<MemoryKey> key) { packet_builder.add(bytes, key); });
    return packet_builder.end_packet();
  }
  // Nearly every packet of a large message is one piece of it and nothing else. The cipher then does the copying.
  const std::byte* body = nullptr;
  stream.read(range, [&](ConstBytes bytes, std::optional<MemoryKey>) {
    if (with_ack || bytes.size() != range.size()) return packet_builder.add_plain(bytes);
    body = bytes.data();
    packet_builder.extend(bytes.size());
  });
  packet_builder.extend(wire::Cipher::kTrailerBytes);
  cipher_->encrypt(outgoing_key(session), numbers.next_sent++, packet_builder.end_plain_packet(), body);
}

bool PacketProtection::unseal(Bytes& packet, const Session& session, Numbers& numbers) {
  SENNIT_ASSERT(session.usable());
  if (!cipher_) {
    if (wire::checksum_holds(packet)) return true;
  } else if (cipher_->decrypt(incoming_key(session), packet)) {
    return admit(packet, numbers);
  }
  ++statistics_.dropped_corrupt;
  return false;
}

std::uint64_t PacketProtection::take_numbers(std::size_t packets, Numbers& numbers) {
  if (cipher_) cipher_->reserve_up_to(numbers.next_sent + packets);
  return std::exchange(numbers.next_sent, numbers.next_sent + packets);
}

bool PacketProtection::admit(Bytes& packet, Numbers& numbers) {
  if (!cipher_) return true;
  const std::uint64_t number = wire::Cipher::number_of(packet);
  packet = packet.first(packet.size() - wire::Cipher::kTrailerBytes);
  if (numbers.received.accept(number)) return true;
  ++statistics_.dropped_replayed;
  return false;
}

}  // namespace sennit::reliable
