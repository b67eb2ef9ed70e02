// A frame's body is one or more records, each of them a `RecordWord`, the client's header, and then either the payload
// or a `Reference` to it. Or else it is one pushed message: `PushedFields`, the payload or a `Reference`, and any
// prelude.
#pragma once

#include <cstdint>
#include <cstring>

#include "providers/shm/delivery_counts.hpp"
#include "providers/shm/ring.hpp"
#include "transport/transport.hpp"

namespace sennit::shm {

enum class Place : std::uint32_t {
  ring,
  bounce_pool,  ///< The payload lies in the sender's bounce pool, and the reference is a `BounceReference`.
  sender,       ///< The payload lies in the sender's private memory, and the reference is its address there.
};

using Reference = std::uint64_t;

/// The `Reference` of a payload in the bounce pool.
struct BounceReference {
  std::uint32_t offset;
  std::uint32_t copy_ns;  ///< How long the sender's copy took, for the receiver's choice of protocol. 0 if not timed.
};

class RecordWord {
 public:
  static constexpr std::size_t kMaxPayload = (1 << 23) - 1;

  RecordWord() = default;
  RecordWord(std::size_t header_size, Place place, std::size_t payload_size)
      : bits_(static_cast<std::uint32_t>(payload_size << 9 | static_cast<std::size_t>(place) << 7 | header_size)) {}

  std::size_t header_size() const { return bits_ & 0x7f; }
  Place place() const { return Place{bits_ >> 7 & 3}; }
  std::size_t payload_size() const { return bits_ >> 9; }
  /// Whether this is a well-formed record without a payload, as small messages and control messages are.
  bool is_only_header() const { return bits_ - 1 < kMaxRecordHeader; }
  /// The bytes that the record takes in its frame.
  std::size_t size() const {
    return sizeof bits_ + header_size() + (place() == Place::ring ? payload_size() : sizeof(Reference));
  }

 private:
  std::uint32_t bits_ = 0;
};

/// What a frame with a pushed message has in place of a `RecordWord`. As one of those, it would have no valid place.
class PushedWord {
 public:
  static constexpr std::size_t kMaxPayload = (1 << 14) - 1;

  PushedWord(std::uint8_t flags, bool bounced, std::size_t payload_size, std::uint8_t latest_deferred)
      : bits_(flags | kMark | (bounced ? 1 << 9 : 0) | static_cast<std::uint32_t>(payload_size) << 10 |
              std::uint32_t{latest_deferred} << 24) {}
  PushedWord() = default;

  bool is_valid() const { return (bits_ & kMark) == kMark; }
  /// Whether it is valid, and is of a payload of this size that lies in the ring.
  bool is_inline_with(std::size_t payload_size) const { return (bits_ & 0xffff80) == (kMark | payload_size << 10); }
  std::uint8_t flags() const { return bits_ & PushedMessage::kFlagBits; }
  bool bounced() const { return (bits_ >> 9 & 1) != 0; }
  std::size_t payload_size() const { return bits_ >> 10 & kMaxPayload; }
  std::uint8_t latest_deferred() const { return bits_ >> 24; }

 private:
  static constexpr std::uint32_t kMark = 3 << 7;

  std::uint32_t bits_ = 0;
};

#pragma pack(push, 4)
/// With the frame's word they take half a cache line.
struct PushedFields {
  PushedWord word;
  std::uint64_t tag, data;
  std::uint32_t id;
  std::uint32_t pushes_read;
};
#pragma pack(pop)

inline constexpr std::size_t kPushedInOneLine = kCacheLine - kFrameWordBytes - sizeof(PushedFields);

/// Copies a header in steps of 16 bytes, or GCC would use `rep movsq`. It may therefore read and write a little past
/// `size`.
inline void copy_header(std::byte* to, const std::byte* from, std::size_t size) {
  constexpr std::size_t kStep = 16;
  static_assert(kMaxRecordHeader % kStep == 0);
#pragma GCC unroll 5
  for (std::size_t at = 0; at < kMaxRecordHeader; at += kStep) {
    std::memcpy(to + at, from + at, kStep);
    if (at + kStep >= size) break;
  }
}

}  // namespace sennit::shm
