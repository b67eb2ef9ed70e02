// A bundle takes session packets for several endpoints of one machine to one of them, the *carrier*, in one send. It is
// a burst of *segments*, each of which stands alone: the common prefix, with the id of the sender's session with the
// carrier, and then whole packets. A *fan-in* bundle takes the packets of several endpoints of one machine to one
// receiver. Its prefixes number the segments instead, and a packet may go on in the next segment.
// docs/internals/bundles.md and fan-in.md draw the layouts.
#pragma once

#include <optional>

#include "base/secret.hpp"
#include "base/sip_hash.hpp"
#include "wire/session_packet.hpp"

namespace sennit::wire {

struct Segment {
  /// What precedes each packet: the slot of its inbox (1 byte) and its size (2).
  static constexpr std::size_t kLabelBytes = 3;
  /// By how much a packet must be smaller than its segment.
  static constexpr std::size_t kOverheadBytes = kPrefixBytes + kLabelBytes;
  /// In a fan-in bundle a label has no slot. It says whether the packet has waited in a tray, or is the carrier's own.
  static constexpr std::uint8_t kParked = 0, kCarriers = 1;
  static constexpr std::byte kFanInFlag{0x10};

  /// Which segment of its bundle one is, from 0, and how many there are.
  struct Place {
    std::uint16_t number = 0, count = 0;
    std::uint16_t rest_bytes = 0;  ///< How many bytes after the prefix end a packet that the segment before has begun.
  };
};

inline bool is_segment(ConstBytes packet) { return packet.size() >= kPrefixBytes && kind_of(packet) == Kind::bundle; }
inline bool is_fan_in(ConstBytes segment) { return (segment[kPrefixBytes - 1] & Segment::kFanInFlag) != std::byte{}; }

/// Hides the session id and the checksum of each packet in a bundle. Whoever takes the port of a carrier that has
/// exited is sent packets of sessions that live on. It must not learn their ids, and no other carrier can unmask them.
class BundleMask {
 public:
  explicit BundleMask(const Secret& job_key);
  /// Masks or unmasks a session packet, for the carrier with whom the sender has the session `carrier_id`.
  void toggle(Bytes packet, std::uint64_t carrier_id, std::uint8_t slot);

 private:
  SipHash hash_;
  // The packets of a turn have the same mask, so it is made only once.
  std::uint64_t carrier_id_ = 0, nonce_ = 0, id_mask_ = 0;
  std::uint32_t checksum_mask_ = 0;
};

/// Writes the prefix of a segment. Its checksum is 0, since each packet has its own.
void write_segment_prefix(std::byte* to, std::uint64_t carrier_id);
/// Its checksum covers only the rest of the prefix.
void write_fan_in_prefix(std::byte* to, Segment::Place place);
/// Returns nothing if the prefix is damaged, or promises more than the segment has.
std::optional<Segment::Place> read_fan_in_prefix(ConstBytes segment);
std::byte* write_label(std::byte* to, std::uint8_t slot, std::size_t packet_bytes);
/// Writes the packet behind its label, and returns the copy.
Bytes write_labelled(std::byte* to, std::uint8_t slot, ConstBytes packet);

struct LabelledPacket {
  std::uint8_t slot = 0;
  Bytes packet;  ///< At least as long as the header of a session packet.
};

/// Takes the next packet off the rest of a segment. There is none in the padding, or after a malformed label.
std::optional<LabelledPacket> next_labelled(Bytes& rest);
/// Whether what that has left is the start of a packet, and not padding.
inline bool begins_packet(ConstBytes rest) {
  return rest.size() > Segment::kLabelBytes && load<std::uint16_t>(&rest[1]) != 0;
}

}  // namespace sennit::wire
