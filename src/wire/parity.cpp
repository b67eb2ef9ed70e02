#include "wire/parity.hpp"

#include <algorithm>

#include "base/random.hpp"
#include "wire/cursor.hpp"

namespace sennit::wire {
namespace {

// All members have the same id, kind and timestamp, so the parity packet uses those fields for itself.
constexpr std::size_t kKindAt = kPrefixBytes - 1, kTimestampAt = kPrefixBytes + kOffsetBytes;

std::uint32_t hashed_checksum(ConstBytes packet) {
  return static_cast<std::uint32_t>(mix(load<std::uint32_t>(packet.data())));
}

Timestamp timestamp_in(ConstBytes packet) { return Reader(&packet[kTimestampAt]).get<kTimestampBytes>(); }

void set_kind(Bytes packet, Kind kind) {
  packet[kKindAt] = (packet[kKindAt] & ~std::byte{kKindMask}) | std::byte(kind);
}

void xor_into(Bytes sum, ConstBytes packet) {
  using Line = std::uint64_t __attribute__((vector_size(16)));
  std::byte* const to = sum.data();
  const std::byte* const from = packet.data();
  std::size_t at = 0;
#pragma GCC unroll 4
  for (; at + sizeof(Line) <= packet.size(); at += sizeof(Line))
    store(to + at, load<Line>(to + at) ^ load<Line>(from + at));
  for (; at < packet.size(); ++at) to[at] ^= from[at];
}

}  // namespace

ParityEncoder::ParityEncoder(Bytes packet) : packet_(packet) { std::ranges::fill(packet, std::byte{0}); }

void ParityEncoder::add(ConstBytes member) {
  xor_into(packet_, member);
  checksums_ += hashed_checksum(member);
  sizes_ ^= member.size();
  Writer(packet_.data()).put<kChecksumBytes>(checksums_).put<8>(id_of(member));
  set_kind(packet_, Kind::parity);
  Writer(&packet_[kTimestampAt]).put<2>(timestamp_in(member)).put<1>(++members_).put<2>(sizes_);
}

void ParityDecoder::start(ConstBytes parity) {
  sum_.assign(parity.begin(), parity.end());
  session_id_ = id_of(parity);
  checksums_ = load<std::uint32_t>(parity.data());
  Reader reader(&parity[kTimestampAt]);
  timestamp_ = reader.get<2>();
  timestamp_mask_ = kMostIn<2>;
  const std::uint64_t members = reader.get<1>();
  missing_ = members > 1 ? members : 0;
  sizes_ = reader.get<2>();
  complete_ = false;
}

bool ParityDecoder::covers(ConstBytes packet) const {
  return (missing_ != 0 || complete_) && packet.size() >= Header::kBytes && packet.size() <= sum_.size() &&
         id_of(packet) == session_id_ && (timestamp_in(packet) & timestamp_mask_) == timestamp_ &&
         !is_retransmission(packet);
}

void ParityDecoder::add(ConstBytes member) {
  if (--missing_ == 0) return;
  xor_into(sum_, member);
  checksums_ -= hashed_checksum(member);
  sizes_ ^= member.size();
  timestamp_ = timestamp_in(member);
  timestamp_mask_ = kMostIn<kTimestampBytes>;
}

Bytes ParityDecoder::rebuild(bool encrypted) {
  missing_ = 0;
  if (sizes_ < Header::kBytes || sizes_ > sum_.size()) return {};
  const Bytes packet = Bytes(sum_).first(sizes_);
  Writer(packet.data()).put<kChecksumBytes>(0).put<8>(session_id_);
  set_kind(packet, Kind::session);
  Writer(&packet[kTimestampAt]).put<kTimestampBytes>(timestamp_);
  if (!encrypted) add_checksum(packet);
  return hashed_checksum(packet) == checksums_ ? packet : Bytes{};
}

}  // namespace sennit::wire
