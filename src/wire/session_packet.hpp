// The packets of an open session: a header, perhaps a control block, and then bytes of the sender's stream.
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
  static constexpr std::size_t kBytes = 24;

  std::uint64_t session_id = 0;
  Offset offset = 0;  ///< Of the first stream byte in the packet.
  Stamp stamp = 0;
  bool has_control = false;
  bool repair = false;  ///< These bytes were sent before.
};

/// What a control block asks of its reader.
enum class Ask : std::uint8_t {
  nothing,   ///< Acknowledge within `kLazyAckDelay`.
  ack_soon,  ///< Acknowledge once you have nothing better to do.
  ack_now,
  goodbye,  ///< I am closing, and have all that I need. End the session.
  reset,    ///< I have given this session up.
};

inline constexpr Duration kLazyAckDelay = std::chrono::milliseconds(2);

struct Control {
  static constexpr std::size_t kFixedBytes = 28;
  static constexpr std::size_t kBytesPerRange = 6;

  Ask ask = Ask::nothing;
  bool busy = false;  ///< The writer is dealing with hundreds of peers at this moment.

  // About the reader's stream.
  Offset received = 0;            ///< All before this has arrived.
  std::span<const Range> ranges;  ///< So have these, in rising order.
  bool more_ranges = false;       ///< Nothing is said about what lies beyond the last range.
  Offset limit = 0;               ///< The grant: the reader may send up to here.
  std::optional<Stamp> echo;      ///< The highest stamp seen.
  std::optional<Duration> held;   ///< How long ago that arrived, unless it was seconds.
  Duration reordering{};          ///< How far packets have lately been overtaken.

  // About the writer's stream.
  Offset sent = 0;
  std::uint64_t backlog = 0;  ///< Bytes waiting beyond `sent`.

  std::size_t size_bytes() const { return kFixedBytes + ranges.size() * kBytesPerRange; }
};

/// Leaves the checksum for later.
void write_header(std::byte* to, const Header& header);
/// `offset` is the header's.
void write_control(std::byte* to, const Control& control, Offset offset);

/// What the reader of a packet knows already, and widens its short fields by.
struct Bearings {
  Offset incoming = 0;  ///< Near the packet's offset.
  Offset outgoing = 0;  ///< Near what it acknowledges.
  Stamp now = 0;
};

struct SessionPacket {
  Header header;  ///< Its stamp is the peer's, and stays short.
  Control control;
  ConstBytes data;
};

/// Returns false if the packet is malformed. The control block's ranges are kept in `storage`.
bool parse(ConstBytes packet, const Bearings& bearings, std::vector<Range>& storage, SessionPacket& out);

/// In the stream, a record is the size of its header (1 byte), that of its payload (3), the header and the payload.
inline constexpr std::size_t kRecordPrefixBytes = 4;

}  // namespace sennit::wire
