// Seals and opens the packets of sessions, a whole burst at a time, with a cipher or with a checksum.
//
// It touches no session, so the caller and the lanes use it alike. Each packet has its own nonce and tag, or checksum,
// so a loss costs only that packet. In both directions packets lie back to back, and only the last may be short.
//
// A *train* is a run of full packets that hold nothing but new, consecutive stream bytes, and that differ only in
// offset and number. Nearly all of a burst is one.
#pragma once

#include <bit>
#include <cstring>
#include <utility>

#include "wire/packet_key.hpp"
#include "wire/session_packet.hpp"

namespace sennit::wire {

/// What `BurstCodec::open` has found. By default, that nothing has been opened.
struct Opened {
  static constexpr std::size_t kMostPackets = 64;

  ConstBytes bytes;  ///< The packets that it has dealt with, intact or not.
  std::size_t count = 0;
  std::uint64_t key_id = 0;
  std::uint64_t damaged = 0, continuing = 0;  ///< One bit for each packet, from the lowest.

  bool is_intact(std::size_t index) const { return (damaged >> index & 1) == 0; }
  /// How many of the packets after this one are intact, and continue its train.
  std::size_t train_after(std::size_t index) const { return std::countr_one(continuing >> index >> 1); }
};

/// The protection of one direction of one session. It never changes, and a copy is cheap.
class BurstCodec {
 public:
  /// Makes one that adds checksums.
  BurstCodec() = default;
  /// Makes one that encrypts.
  BurstCodec(const Secret& job_key, const KeyName& name);

  /// Tells its key from any other. It is 0 if it has none.
  std::uint64_t key_id() const { return key_id_; }
  std::size_t trailer_bytes() const { return key_ ? PacketKey::kTrailerBytes : 0; }
  /// The bytes of each packet that are header and trailer.
  std::size_t overhead_bytes() const { return Header::kBytes + trailer_bytes(); }

  /// Fills `to` with packets. The first has this header and number, and the caller has written the first `frame_bytes`
  /// of its body. Each call of `next_piece` returns the next stream bytes, as many as are contiguous. It reads each
  /// byte once, so the packets are intact even if those are changing.
  template <class NextPiece>
  void seal(Bytes to, std::size_t packet_bytes, Header header, std::uint64_t number, std::size_t frame_bytes,
            NextPiece next_piece) const {
    std::array<const std::byte*, kMostSealed> bodies;  // NOLINT(*-member-init): only the first `count` are read.
    std::size_t count = 0;
    ConstBytes piece;
    for (std::size_t at = 0; at < to.size(); at += packet_bytes, ++count) {
      write_header(&to[at], header);
      const Bytes body = to.subspan(at + Header::kBytes, std::min(packet_bytes, to.size() - at) - overhead_bytes());
      bodies.at(count) = body.data();
      // A body that is one piece is protected as it is copied. Any other is gathered first.
      for (Bytes rest = body.subspan(std::exchange(frame_bytes, 0)); !rest.empty();) {
        if (piece.empty()) piece = next_piece();
        const std::size_t size = std::min(piece.size(), rest.size());
        if (size == body.size()) bodies[count] = piece.data();
        if (size != body.size()) std::memcpy(rest.data(), piece.data(), size);
        piece = piece.subspan(size);
        rest = rest.subspan(size);
        header.offset += size;
      }
    }
    protect(to, packet_bytes, number, std::span(bodies).first(count));
  }

  /// Verifies, and decrypts in place, the first packet and those after it that are of its session and bring no hello.
  /// `ahead` is as in `PacketRun`.
  Opened open(Bytes packets, std::size_t packet_bytes, const std::byte* ahead = nullptr) const;

 private:
  static constexpr std::size_t kMostSealed = 128;  // The largest burst of the smallest packets.

  void protect(Bytes packets, std::size_t packet_bytes, std::uint64_t number,
               std::span<const std::byte* const> bodies) const;

  PacketKey key_;
  std::uint64_t key_id_ = 0;
};

}  // namespace sennit::wire
