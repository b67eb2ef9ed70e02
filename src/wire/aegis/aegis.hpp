// AEGIS-128L (draft-irtf-cfrg-aegis-aead) with tags of 128 bits, for runs of packets. Wide registers hold several
// packets at once. Each has its own nonce and tag, so every width gives the bytes that any other implementation does.
// journal/aegis.md says why Sennit has this one cipher of its own.
//
// A packet is a header, which is the associated data, then a body, a number of 8 bytes and the tag. The nonce is the
// number and the last 8 bytes of `Key`.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "wire/packet_run.hpp"

namespace sennit::wire {

/// The cipher in one set of instructions. Its functions keep no state, and touch no byte outside the packets and
/// bodies.
struct Aegis {
  /// The cipher's key of 16 bytes, and the 8 that end each nonce. Those differ between sessions, whose numbers do not,
  /// so that one guess at a key cannot be tried against many sessions at once.
  using Key = std::array<std::byte, 24>;
  static constexpr std::size_t kNumberBytes = 8, kTagBytes = 16;

  std::string_view instructions;
  /// Encrypts the bodies and writes the tags of packets whose headers and numbers are written. `bodies` says for each
  /// where its plaintext is, each byte of which is read once. If it is null, all are encrypted in place.
  void (*seal)(const Key& key, const PacketRun& run, std::size_t header_bytes, const std::byte* const* bodies);
  /// Decrypts the bodies in place, and says for each whether its tag is right. If not, the caller must erase the body.
  void (*open)(const Key& key, const PacketRun& run, std::size_t header_bytes, bool* authentic);

  /// The implementations that this processor can run, fastest first. There is none without AES instructions.
  static std::span<const Aegis> available();

 private:
  static Aegis with_avx512();
  static Aegis with_avx2();
  static Aegis with_aes_ni();
  static Aegis with_arm64();
};

}  // namespace sennit::wire
