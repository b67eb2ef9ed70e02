#pragma once

#include <bit>
#include <cstdint>

#include "base/random.hpp"
#include "messaging/sink.hpp"

namespace sennit::messaging {

/// What a message is matched by.
struct Envelope {
  Tag tag = 0;  ///< The message's tag, or 0 if it is untagged.
  PeerIndex peer{};
  bool untagged = false;
};

/// Whether the sender of a message is waiting for its delivery ACK.
enum class Awaited : std::uint8_t {
  yes,
  no,
  by_flush,  ///< The sender is flushing, so it waits for the delivery ACKs of this message and of all its earlier ones.
};

/// All that a message says about itself.
struct MessageHeader {
  Envelope envelope;
  std::uint64_t size = 0;
  std::uint64_t data = 0;
  std::uint32_t id = 0;     ///< The sender's id of its request, which our delivery ACK or clear-to-send repeats.
  std::uint32_t eager = 0;  ///< How many bytes of the message the sender sends without waiting for a clear-to-send.
  bool has_data = false;
  Awaited awaited = Awaited::yes;
  bool candidate = false;
  bool header_only = false;
  bool quiet = false;     ///< Whether it is an inject, or another send whose delivery no completion shows.
  bool adopted = false;   ///< Whether its closing sender has been told that it will outlive the session.
  bool orphaned = false;  ///< Whether it has outlived its session, so that nothing more is said of it to anybody.
  Claim place{};  ///< In the order of arrival, once it has had to wait. Otherwise it gets its place as it matches.
};

/// Which parts of an envelope a pattern looks at. Patterns of one shape can share an index.
struct Shape {
  Tag ignore = 0;
  bool any_source = false;

  bool operator==(const Shape&) const = default;
};

/// What a receive or peek accepts.
struct Pattern {
  Tag tag = 0;  ///< The tag to match, with the bits of `ignore` cleared.
  Tag ignore = 0;
  PeerIndex source = kAnySource;
  bool untagged = false;

  static Pattern of(PeerIndex source, Tag tag, Tag ignore, bool untagged) {
    return untagged ? Pattern{0, 0, source, true} : Pattern{tag & ~ignore, ignore, source, false};
  }
  /// The one pattern of this shape that matches the envelope.
  static Pattern of(const Envelope& envelope, const Shape& shape) {
    return {envelope.tag & ~shape.ignore, shape.ignore, shape.any_source ? kAnySource : envelope.peer,
            envelope.untagged};
  }

  bool operator==(const Pattern&) const = default;
  Shape shape() const { return {ignore, source == kAnySource}; }

  bool matches(const Envelope& envelope) const {
    return (envelope.tag & ~ignore) == tag && envelope.untagged == untagged &&
           (source == envelope.peer || source == kAnySource);
  }

  std::uint32_t hash() const {
    const std::uint64_t rest = (std::uint64_t{number(source)} * 2 + untagged) ^ std::rotl(ignore, 29);
    return static_cast<std::uint32_t>(mix(tag + rest * 0x9e3779b97f4a7c15));
  }
};

/// How many entries at the front of a queue are tried before an index is used. Short queues and in-order traffic thus
/// never hash. See journal/matching.md.
inline constexpr int kScanDepth = 4;

}  // namespace sennit::messaging
