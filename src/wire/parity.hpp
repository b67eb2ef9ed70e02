// Forward error correction for one burst: a parity packet that is the XOR of the burst's session packets, as in
// RFC 5109. Whoever holds it and all of those packets but one can rebuild that one.
//
// It works on packets as they travel, with their checksum or tag, and what it rebuilds is verified like any arrival.
// But a CRC is linear, so the XOR of any three sound packets has a sound checksum too. The parity packet therefore
// holds the sum of a hash of its members' checksums, and not their XOR. docs/protocol.md draws the layout.
//
// Invariant: whatever is lost, repeated or damaged, a packet that `rebuild` returns is one that was sent, or else fails
// verification.
#pragma once

#include <vector>

#include "wire/session_packet.hpp"

namespace sennit::wire {

/// Builds a parity packet in place, as its members are finished.
class ParityEncoder {
 public:
  static constexpr std::size_t kMostMembers = 255;

  /// The packet is as large as the largest member will be.
  explicit ParityEncoder(Bytes packet);

  /// Members are first transmissions of one session, under one timestamp. The parity packet is whole after each.
  void add(ConstBytes member);

 private:
  Bytes packet_;
  std::uint32_t checksums_ = 0;
  std::uint16_t sizes_ = 0;
  std::uint8_t members_ = 0;
};

/// Follows one parity packet's members as they arrive after it.
class ParityDecoder {
 public:
  /// Forgets the burst before. The packet has at least a header's size, and is not verified.
  void start(ConstBytes parity);
  /// Whether an arriving session packet claims to be a member.
  bool covers(ConstBytes packet) const;
  void add(ConstBytes member);

  /// Whether just one member is missing.
  bool can_rebuild() const { return missing_ == 1; }
  /// Returns that member, which is good until the next `start`, or nothing if those added were not the right ones.
  Bytes rebuild(bool encrypted);
  /// The rebuilt member has been verified.
  void confirm() { complete_ = true; }
  /// If so, any further member is a duplicate.
  bool complete() const { return complete_; }

 private:
  std::vector<std::byte> sum_;  ///< The XOR of the members that are missing.
  std::uint64_t session_id_ = 0;
  Timestamp timestamp_ = 0;
  Timestamp timestamp_mask_ = 0;  ///< The parity packet has room for only part of it. The first member gives the rest.
  std::uint32_t checksums_ = 0;
  std::uint16_t sizes_ = 0;
  std::uint8_t missing_ = 0;
  bool complete_ = false;
};

}  // namespace sennit::wire
