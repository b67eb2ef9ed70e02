#include "wire/bundle.hpp"

#include "wire/cursor.hpp"

namespace sennit::wire {

BundleMask::BundleMask(const Secret& job_key)
    : hash_(load<SipHash::Key>(job_key.sign("sennit bundle mask 1", {}).data())) {}

void BundleMask::toggle(Bytes packet, std::uint64_t carrier_id, std::uint8_t slot) {
  const std::uint64_t timestamp = Reader(&packet[Header::kBytes - kTimestampBytes]).get<kTimestampBytes>();
  const std::uint64_t nonce = timestamp << 16 | std::uint64_t{slot} << 8 | 1;
  if (nonce != nonce_ || carrier_id != carrier_id_) {
    carrier_id_ = carrier_id;
    nonce_ = nonce;
    id_mask_ = hash_(carrier_id, nonce);
    checksum_mask_ = static_cast<std::uint32_t>(hash_(carrier_id, nonce + 1));
  }
  store(packet.data(), load<std::uint32_t>(packet.data()) ^ checksum_mask_);
  store(&packet[kChecksumBytes], id_of(packet) ^ id_mask_);
}

void write_segment_prefix(std::byte* to, std::uint64_t carrier_id) {
  Writer(to).put<kChecksumBytes>(0).put<8>(carrier_id).put<1>(unsigned(Kind::bundle));
}

void write_fan_in_prefix(std::byte* to, Segment::Place place) {
  Writer(to + kChecksumBytes).put<2>(place.number).put<2>(place.count).put<2>(place.rest_bytes).put<2>(0);
  to[kPrefixBytes - 1] = std::byte(Kind::bundle) | Segment::kFanInFlag;
  add_checksum({to, kPrefixBytes});
}

std::optional<Segment::Place> read_fan_in_prefix(ConstBytes segment) {
  const Segment::Place place{load<std::uint16_t>(&segment[kChecksumBytes]),
                             load<std::uint16_t>(&segment[kChecksumBytes + 2]),
                             load<std::uint16_t>(&segment[kChecksumBytes + 4])};
  if (place.number >= place.count || place.rest_bytes > segment.size() - kPrefixBytes ||
      !checksum_holds(segment.first(kPrefixBytes)))
    return std::nullopt;
  return place;
}

std::byte* write_label(std::byte* to, std::uint8_t slot, std::size_t packet_bytes) {
  Writer(to).put<1>(slot).put<2>(packet_bytes);
  return to + Segment::kLabelBytes;
}

Bytes write_labelled(std::byte* to, std::uint8_t slot, ConstBytes packet) {
  std::memcpy(write_label(to, slot, packet.size()), packet.data(), packet.size());
  return {to + Segment::kLabelBytes, packet.size()};
}

std::optional<LabelledPacket> next_labelled(Bytes& rest) {
  if (rest.size() < Segment::kLabelBytes) return std::nullopt;
  Reader label(rest.data());
  const auto slot = static_cast<std::uint8_t>(label.get<1>());
  const std::size_t size = label.get<2>();
  if (size < Header::kBytes || size > rest.size() - Segment::kLabelBytes) return std::nullopt;
  const Bytes packet = rest.subspan(Segment::kLabelBytes, size);
  rest = rest.subspan(Segment::kLabelBytes + size);
  return LabelledPacket{slot, packet};
}

}  // namespace sennit::wire
