#include "reliable/receive/inspection.hpp"

#include <algorithm>

#include "wire/session_packet.hpp"

namespace sennit::reliable {

Inspection::Inspection(const Arrival& arrival, wire::Cipher* cipher, std::span<const SessionKey> keys)
    : start_(arrival.bytes.data()),
      packet_bytes_(arrival.packet_bytes != 0 ? arrival.packet_bytes : arrival.bytes.size()) {
  const std::size_t overhead_bytes = wire::Header::kBytes + (cipher ? wire::Cipher::kTrailerBytes : 0);
  if (arrival.bounced || arrival.bytes.size() < overhead_bytes) return;
  const std::uint64_t session_id = wire::id_of(arrival.bytes);
  if (cipher != nullptr) {
    const auto key = std::ranges::find(keys, session_id, &SessionKey::session_id);
    if (key == keys.end()) return;
    key_ = key->name;
  }

  std::optional<wire::Header> next;  // The header that would continue a train.
  std::uint64_t next_number = 0;
  Bytes rest = arrival.bytes;
  for (std::uint64_t bit = 1; bit != 0 && !rest.empty(); bit <<= 1) {
    const Bytes packet = rest.first(std::min(packet_bytes_, rest.size()));
    if (packet.size() < overhead_bytes || !wire::belongs_to_session(packet)) return;
    wire::Header header = wire::read_header(packet, next ? next->offset : 0);
    if (header.session_id != session_id || header.has_hello) return;
    std::optional<std::uint64_t> number = next_number;
    if (cipher != nullptr) number = cipher->decrypt(key_, packet);
    if (cipher != nullptr ? !number : !wire::checksum_holds(packet)) return;
    verified_ |= bit;
    if (header == next && number == next_number && packet.size() == packet_bytes_) continuing_ |= bit;
    header.offset += packet.size() - overhead_bytes;
    next = header.has_ack ? std::nullopt : std::optional(header);
    next_number = *number + 1;
    rest = rest.subspan(packet.size());
  }
  complete_ = rest.empty();
}

}  // namespace sennit::reliable
