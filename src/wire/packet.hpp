// What all packets share. docs/internals/protocol.md draws each layout.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/byte_order.hpp"
#include "base/wire_version.hpp"
#include "sennit/buffers.hpp"
#include "sennit/time.hpp"
#include "wire/checksum.hpp"
#include "wire/cursor.hpp"

namespace sennit::wire {

enum class Kind : std::uint8_t {
  session,          ///< Stream bytes, an ACK frame or both.
  hello,            ///< Opens or confirms a session.
  stateless_reset,  ///< "I hold no session with this id." Only a hint: anyone could send it.
  auth_reject,      ///< "Your hello with this nonce is not signed with my key."
  dismissal,        ///< "Your incarnation has been replaced." It is laid out and signed as a hello is.
  translated,    ///< "Your hello with this nonce came with other addresses than it names." Only a hint, for messages.
  exit_notice,   ///< "This incarnation is gone", signed by its own machine.
  exit_query,    ///< Asks the witness at a vacant address for an exit notice.
  envelope = 8,  ///< Belongs to the paths layer, and may hold a packet of any other kind.
  heartbeat,     ///< Belongs to the machine link.
  bundle,        ///< A segment of a bundle, which holds session packets for the endpoints of one machine.
  survey = 11,   ///< Between `sennit top` and a machine.
};

/// Every packet starts with a checksum of the rest (4 bytes), an id (8) and a byte whose low bits are its kind.
inline constexpr std::size_t kChecksumBytes = 4;
inline constexpr std::size_t kPrefixBytes = 13;
inline constexpr std::uint8_t kKindMask = 0x0f;

inline std::uint64_t id_of(ConstBytes packet) { return load<std::uint64_t>(&packet[kChecksumBytes]); }
inline Kind kind_of(ConstBytes packet) { return Kind(std::to_integer<int>(packet[kPrefixBytes - 1]) & kKindMask); }
inline bool belongs_to_session(ConstBytes packet) {
  return packet.size() >= kPrefixBytes && kind_of(packet) == Kind::session;
}

inline void add_checksum(Bytes packet) { store(packet.data(), Checksum().add(packet.subspan(kChecksumBytes)).value()); }
inline bool checksum_holds(ConstBytes packet) {
  return load<std::uint32_t>(packet.data()) == Checksum().add(packet.subspan(kChecksumBytes)).value();
}

/// The bits, beside the kind, in which an `auth_reject` names its sender's wire version. Version 1 left them at zero.
constexpr std::byte version_bits(std::uint8_t version) { return std::byte((version - 1) << 4); }
inline bool names_version(ConstBytes rejection, std::uint8_t version) {
  return (rejection[kPrefixBytes - 1] & ~std::byte(kKindMask)) == version_bits(version);
}
/// No release has this version. Those before wire version 7 report an `auth_reject` that names it as a mismatch, and
/// later ones ignore it.
inline constexpr std::uint8_t kNoVersion = 16;
static_assert(version_bits(kWireVersion) != version_bits(kNoVersion));

/// A `stateless_reset`, an `auth_reject` or a `translated`: the prefix alone, and so never larger than what it answers.
/// No version may change this layout, since it is how two versions find out about each other.
inline std::array<std::byte, kPrefixBytes> make_rejection(Kind kind, std::uint64_t id,
                                                          std::uint8_t version = kWireVersion) {
  std::array<std::byte, kPrefixBytes> packet{};
  store(&packet[kChecksumBytes], id);
  packet.back() = std::byte(kind) | (kind == Kind::auth_reject ? version_bits(version) : std::byte{});
  add_checksum(packet);
  return packet;
}

inline bool is_rejection(ConstBytes packet) { return packet.size() == kPrefixBytes; }

/// The sender's clock in ticks of 256 ns. Each transmission of a session has a higher one, so it also orders them.
using Timestamp = std::uint64_t;
inline constexpr int kTimestampBytes = 7;  // So many that none ever recurs.
inline constexpr Duration kTick{256};

constexpr Timestamp timestamp_of(Time time) { return static_cast<Timestamp>(time.time_since_epoch() / kTick); }
constexpr Time time_of(Timestamp timestamp) { return Time(static_cast<std::int64_t>(timestamp) * kTick); }

/// Reads a timestamp. No clock shows over 73 years, and a higher one is cut so that sums of times cannot overflow.
inline Timestamp read_timestamp(Reader& reader) { return std::min(reader.get<kTimestampBytes>(), Timestamp{1} << 53); }

}  // namespace sennit::wire
