// The packets of an open session: a header, perhaps an ACK frame, and then bytes of the sender's stream.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "wire/packet.hpp"

namespace sennit::wire {

/// A place in a stream. Only its low bytes travel, and the reader widens them again.
using Offset = std::uint64_t;
inline constexpr int kOffsetBytes = 6;

struct Range {
  Offset begin = 0;
  Offset end = 0;

  std::uint64_t size() const { return end - begin; }
  bool operator==(const Range&) const = default;
};

/// Whether the short form of an offset starts again from 0 within the range.
inline bool wraps(const Range& range) { return (range.begin ^ range.end) >> (8 * kOffsetBytes) != 0; }

struct Header {
  static constexpr std::size_t kBytes = 26;

  std::uint64_t session_id = 0;
  Offset offset = 0;  ///< The stream offset of the first stream byte in the packet.
  Timestamp timestamp = 0;
  bool has_ack = false;
  bool retransmission = false;  ///< Whether the packet's stream bytes have been sent before.
  bool has_hello = false;  ///< Whether a hello follows the packet in the same datagram, outside its checksum or tag.
  /// Whether the stream bytes only stand in for part of one payload, which the sender's exit has taken away.
  bool is_filler = false;

  bool operator==(const Header&) const = default;
};

/// What an ACK frame asks of its reader.
enum class AckRequest : std::uint8_t {
  nothing,      ///< Acknowledge within `kMaxAckDelay`.
  ack_shortly,  ///< Acknowledge within `kShortAckDelay`.
  ack_soon,     ///< Acknowledge once you have nothing better to do.
  ack_now,
  fin,    ///< I am closing, and have all that I need. End the session.
  reset,  ///< I have given this session up.
};

inline constexpr Duration kMaxAckDelay = std::chrono::milliseconds(2);
inline constexpr Duration kShortAckDelay = std::chrono::microseconds(100);  // journal/ack-policy.md

/// How many peers an endpoint has, and how many machines its own has met. Those who ask it anything pace themselves by
/// these. Each travels as its square root, rounded up.
class Crowd {
 public:
  Crowd() = default;
  Crowd(std::size_t peers, std::size_t machines) : roots_{root_of(peers), root_of(machines)} {}

  std::uint32_t peers() const { return roots_[0] * roots_[0]; }
  std::uint32_t machines() const { return roots_[1] * roots_[1]; }

 private:
  static std::uint8_t root_of(std::size_t count);

  std::array<std::uint8_t, 2> roots_{};
};

/// Names the inbox through which an endpoint takes packets that came in a bundle, or none. Endpoints at one IP address
/// that have the same `group` can hand packets on to each other.
class InboxName {
 public:
  static constexpr std::size_t kBytes = 4;
  static constexpr std::uint32_t kMostGroup = (1 << 24) - 1;

  InboxName() = default;
  InboxName(std::uint32_t group, std::uint8_t slot) : bits_(group << 8 | slot) {}

  explicit operator bool() const { return bits_ != 0; }
  std::uint32_t group() const { return bits_ >> 8; }
  std::uint8_t slot() const { return static_cast<std::uint8_t>(bits_); }
  /// The bytes that it adds to an ACK frame.
  std::size_t size_bytes() const { return bits_ != 0 ? kBytes : 0; }

 private:
  std::uint32_t bits_ = 0;
};

struct AckFrame {
  static constexpr std::size_t kFixedBytes = 34;
  static constexpr std::size_t kBytesPerSackBlock = 6;
  static constexpr std::size_t kPaddingSizeBytes = 2;

  AckRequest ack_request = AckRequest::nothing;
  // With either of these, the frame ends in as much padding as brings the packet to the least size in which data can
  // travel. The size of the padding comes before it.
  bool padded_probe = false;   ///< Whether the frame is a keepalive that asks for a padded answer.
  bool padded_answer = false;  ///< Whether the frame answers a padded probe.
  bool spread = false;         ///< Whether the writer is sending by lanes, so that its packets overtake each other.
  Crowd crowd;
  InboxName inbox;  ///< The writer's.

  // About the reader's stream.
  Offset cumulative_ack = 0;           ///< The offset before which all of the reader's stream has arrived.
  std::span<const Range> sack_blocks;  ///< The ranges beyond `cumulative_ack` that have arrived, in rising order.
  /// Whether more ranges have arrived than the frame lists, so that it says nothing about what lies beyond the last.
  bool more_sack_blocks = false;
  Offset limit = 0;  ///< The grant: the offset up to which the reader may send.
  /// The highest timestamp that the writer has seen from the reader, if it has seen any.
  std::optional<Timestamp> echo;
  /// The time between the arrival of the echoed packet and the writing of this frame. Empty if that was seconds.
  std::optional<Duration> ack_delay;
  Duration reordering{};           ///< The longest time by which the reader's packets have lately been overtaken.
  std::uint16_t packet_bytes = 0;  ///< The largest packet that the writer takes.

  // About the writer's stream.
  Offset sent = 0;
  std::uint64_t backlog = 0;  ///< The bytes that the writer has yet to send, beyond the offset `sent`.

  std::size_t size_bytes() const { return kFixedBytes + inbox.size_bytes() + sack_blocks.size() * kBytesPerSackBlock; }
};

/// Writes a packet's header, except for the checksum, which is added when the packet is complete.
void write_header(std::byte* to, const Header& header);
/// Writes an ACK frame for a packet whose header has this `offset`.
void write_ack(std::byte* to, const AckFrame& ack, Offset offset);

/// What the reader of a packet knows already, and widens its short fields by.
struct ExpectedNumbers {
  Offset incoming = 0;  ///< An offset of the incoming stream that is near the packet's own.
  Offset outgoing = 0;  ///< An offset of the outgoing stream that is near what the packet acknowledges.
};

struct SessionPacket {
  Header header;
  AckFrame ack;
  ConstBytes data;
};

/// Decodes the header of a packet that is at least as long as one. Its offset is widened to lie near `incoming`.
Header read_header(ConstBytes packet, Offset incoming);
/// Decodes a session packet into `out`, with its SACK blocks in `storage`. Returns false if it is malformed.
bool parse(ConstBytes packet, const ExpectedNumbers& expected, std::vector<Range>& storage, SessionPacket& out);

/// Whether the header, which is never encrypted, is that of a *whole turn*. That is the commonest packet: all that its
/// sender had to send, for the first time, under an ACK frame that has an echo, reports no gap and asks for nothing.
bool may_be_whole_turn(ConstBytes packet);
/// For a packet that may be one.
bool is_whole_turn(const SessionPacket& packet);

/// Cuts the hello that follows a session packet off it, and returns that. Neither has been verified.
ConstBytes detach_hello(Bytes& packet);

/// In the stream, a record is the size of its header (1 byte), that of its payload (3), the header and the payload.
inline constexpr std::size_t kRecordPrefixBytes = 4;

}  // namespace sennit::wire
