// The one packet of the handshake, signed with the job's key. reliable/session/sessions.hpp says how it is used.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/secret.hpp"
#include "sennit/address.hpp"
#include "wire/packet.hpp"

namespace sennit::wire {

struct Hello {
  static constexpr std::size_t kBytes = 105;
  /// With zeros after it, up to the least size in which data can travel.
  static constexpr std::size_t kPaddedBytes = 512;

  std::uint64_t nonce = 0;       ///< The sender's half of the session.
  std::uint64_t echo = 0;        ///< The receiver's half, or 0 in a first hello.
  std::uint64_t next_nonce = 0;  ///< Not 0 if the sender holds this session open: its half of the one after.
  std::uint64_t incarnation = 0;
  Timestamp timestamp = 0;
  Timestamp echo_timestamp = 0;  ///< The timestamp that came with `echo`.
  Address from;
  Address to;
  std::uint16_t packet_bytes = 0;  ///< The largest that the sender can take.
  std::uint32_t epoch = 0;         ///< The job's, as in `EndpointOptions`. Each has a key of its own.
  bool encrypted = false;
  bool nothing_taken = false;  ///< No session packet of the incarnation that it answers has ever reached the sender.
  bool introduction = false;   ///< It answers no challenge: the sender has worked `echo` out for itself.
  bool padded = false;

  bool holds_open() const { return next_nonce != 0; }
};

/// An envelope counts towards the padding.
std::vector<std::byte> sign(const Hello& hello, const Secret& job_key, bool in_envelope = false);
/// Nothing, unless the packet is a hello of this version signed with this key. Its timestamps stay short.
std::optional<Hello> verify(ConstBytes packet, const Secret& job_key);
/// The epoch that a hello claims, which can be read without its key. Nothing if the packet has not the size of a hello.
std::optional<std::uint32_t> claimed_epoch(ConstBytes packet);

}  // namespace sennit::wire
