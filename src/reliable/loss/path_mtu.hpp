// Black-hole detection, after RFC 8899, section 4.3: a path may drop large packets without a word.
//
// If the peer keeps answering that the same bytes are missing, however often they are sent again, the session's packets
// shrink: to the path's MTU if the kernel knows it, else to 1,200 bytes and then to the least that a provider must
// carry. After half a minute they grow back, as far as mtu_cache.hpp allows. A path that does not carry even the
// least size fails the session, through the padded keepalives of lifecycle/proof_of_life.hpp.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "sennit/time.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable {

/// The size of one session's packets.
class PathMtu {
 public:
  static constexpr Duration kShrunkFor = std::chrono::seconds(30);

  enum class Verdict : std::uint8_t {
    keep,
    shrink,    ///< Packets of the present size seem to vanish, so the caller should call `shrink`.
    hopeless,  ///< Data keeps vanishing although the packets are as small as they can be.
  };

  /// Starts a session with packets of `packet_bytes`, of which `overhead_bytes` are header and trailer.
  void start(std::uint16_t packet_bytes, std::size_t overhead_bytes) {
    packet_bytes_ = packet_bytes;
    overhead_bytes_ = static_cast<std::uint8_t>(overhead_bytes);
  }
  void limit(std::uint16_t most_bytes) { packet_bytes_ = std::min(packet_bytes_, most_bytes); }
  /// Makes packets smaller by so many bytes until the next call, so that they fit in a bundle.
  void reserve(std::uint8_t bytes) { reserved_bytes_ = bytes; }

  /// Call whenever a timer of the session is due. Its oldest unacknowledged byte has been so for `stuck`, and has been
  /// retransmitted `failures` times. Packets that have been small for long enough grow back to `agreed_bytes`.
  /// Each failure takes an answer, and those may be rare. So once that byte's time is `running_out`, one is enough.
  Verdict judge(int failures, Duration stuck, bool running_out, std::uint16_t agreed_bytes, Time now);
  /// Makes packets smaller: as near to `known_bytes` as they can be, if that is given, and else by one step.
  void shrink(int failures, std::optional<std::size_t> known_bytes, Time now);

  /// The size of a full packet: what the two ends agreed on, or less while larger packets have been vanishing.
  std::uint16_t packet_bytes() const { return packet_bytes_ - reserved_bytes_; }
  /// The bytes that a full packet has left after its header and trailer.
  std::size_t payload() const { return packet_bytes() - overhead_bytes_; }
  /// The stream bytes that fit in one packet together with an ACK frame that has no SACK blocks.
  std::size_t lone_payload() const { return payload() - wire::AckFrame::kFixedBytes; }
  /// When packets that have shrunk may grow back. In the past if they have not shrunk.
  Time shrunk_until() const { return shrunk_until_; }

 private:
  Time shrunk_until_{};
  /// How often the stuck byte had been retransmitted when packets last shrank. Only later failures count at this size.
  int failures_at_last_shrink_ = 0;
  std::uint16_t packet_bytes_ = 0;
  std::uint8_t overhead_bytes_ = 0, reserved_bytes_ = 0;
};

}  // namespace sennit::reliable
