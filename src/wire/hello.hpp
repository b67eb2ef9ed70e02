// The one packet of the handshake, signed with the job's key. reliable/session/sessions.hpp says how it is used.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/credentials.hpp"
#include "base/secret.hpp"
#include "sennit/address.hpp"
#include "wire/packet.hpp"

namespace sennit::wire {

struct Hello {
  /// No version may change this, or another would not find the hello that follows a packet, and so not refuse it.
  static constexpr std::size_t kBytes = 105;
  /// The size of a padded hello, which is filled with zeros up to the least size in which data can travel.
  static constexpr std::size_t kPaddedBytes = 512;

  std::uint64_t nonce = 0;  ///< The sender's nonce for the session.
  std::uint64_t echo = 0;   ///< The receiver's nonce for the session, or 0 in a first hello.
  /// If the sender holds this session open, its nonce for the session that would replace it. Otherwise 0.
  std::uint64_t next_nonce = 0;
  std::uint64_t incarnation = 0;
  std::uint64_t seat = 0;  ///< The sender's place in its job, or 0. See fabric/objects/admission.hpp.
  EndpointAge age{};
  Timestamp timestamp = 0;
  /// The timestamp of the receiver's hello that this one answers. In an introduction, the ticks for which the sender
  /// has known the receiver's incarnation, or else since it left `milestone`. Those may be rounded down.
  Timestamp echo_timestamp = 0;
  std::uint32_t milestone = 0;  ///< In an introduction, the id of the `Milestone` from which it counts, or 0.
  Address from;
  Address to;                      ///< It travels `shortened`.
  std::uint16_t packet_bytes = 0;  ///< The largest packet that the sender can take. It travels as an even number.
  std::uint32_t epoch = 0;         ///< The job's epoch, which each recovery raises. Each epoch has a key of its own.
  bool encrypted = false;
  /// Whether the sender has never taken in a session packet of the incarnation that it is answering.
  bool nothing_taken = false;
  /// Whether this opens a first session without a round trip (0-RTT): the sender has worked `echo` out for itself.
  bool introduction = false;
  bool padded = false;
  /// Whether this opens nothing, but tells the receiver, whose nonce it echoes, that its incarnation has been replaced.
  bool dismissal = false;

  bool holds_open() const { return next_nonce != 0; }

  /// The lowest bit of a hello's timestamp says whether it is padded, so that its echo tells the sender.
  static constexpr Timestamp stamp(Time now, bool padded) {
    return (timestamp_of(now) & ~Timestamp{1}) | (padded ? 1 : 0);
  }
  /// Whether both this hello and the one that it answers were padded. A peer may pad its answer to a small hello for
  /// reasons of its own, which does not show that large packets reach it.
  bool padded_both_ways() const { return padded && !introduction && (echo_timestamp & 1) != 0; }
};

/// Folds the IP address into the port. That is enough to show translation, and it is the nonces that bind a session to
/// both addresses.
Address shortened(Address address);

/// Encodes and signs a hello. If it will travel `in_envelope`, that counts towards its padding.
std::vector<std::byte> sign(const Hello& hello, const Secret& job_key, bool in_envelope = false);
/// Decodes a hello. Returns nothing unless it is of this version, and signed with this key.
std::optional<Hello> verify(ConstBytes packet, const Secret& job_key);
/// The epoch that a hello claims, which can be read without its key. Nothing if the packet has not the size of a hello.
std::optional<std::uint32_t> claimed_epoch(ConstBytes packet);

}  // namespace sennit::wire
