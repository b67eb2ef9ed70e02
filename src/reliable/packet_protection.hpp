// Seals and unseals the packets of sessions: with a checksum, or with AES-GCM and a check for replays.
//
// Invariant: with encryption no packet number is accepted twice in one session, however often the session has been
// idle.
#pragma once

#include <optional>

#include "reliable/send/packet_builder.hpp"
#include "reliable/send/send_stream.hpp"
#include "reliable/session/sessions.hpp"
#include "wire/cipher.hpp"
#include "wire/replay_window.hpp"

namespace sennit::reliable {

class PacketProtection {
 public:
  /// The packet numbers of one active session, which only encryption uses.
  struct Numbers {
    std::uint64_t next_sent = 0;  ///< The number that our next packet will bear.
    wire::ReplayWindow received;  ///< Which of the peer's recent packet numbers have been seen.
  };

  PacketProtection(bool encrypt, const Secret& job_key, std::uint64_t incarnation, Statistics& statistics);

  bool encrypts() const { return cipher_.has_value(); }
  /// The bytes of each packet that are header and trailer.
  std::size_t overhead_bytes() const { return wire::Header::kBytes + (cipher_ ? wire::Cipher::kTrailerBytes : 0); }

  /// Returns the numbers with which a session goes on after it has been idle.
  Numbers resume(const Session& session);
  /// Makes the session idle, and keeps in it what is needed to refuse replays.
  static void suspend(Session& session, const Numbers& numbers);
  /// Call when a new session opens, in which the peer's numbers may start again. `numbers` is null if it is idle.
  static void restart(Session& session, Numbers* numbers);

  /// Adds a range of the stream to the packet that is being built, and ends that packet.
  void seal(PacketBuilder& packet_builder, SendStream& stream, wire::Range range, bool with_ack, const Session& session,
            Numbers& numbers);
  /// Verifies the packet, and decrypts it in place if need be. A bad packet is counted, and gives false.
  bool unseal(Bytes& packet, const Session& session, Numbers& numbers);

  // For lanes, which seal and verify packets themselves.

  wire::KeyName outgoing_key(const Session& session) const {
    return {session.nonce, session.peer_nonce, incarnation_, session.peer_incarnation};
  }
  wire::KeyName incoming_key(const Session& session) const {
    return {session.peer_nonce, session.nonce, session.peer_incarnation, incarnation_};
  }
  /// Returns the first of the numbers for so many packets.
  std::uint64_t take_numbers(std::size_t packets, Numbers& numbers);
  /// Does what is left of `unseal` for a packet that has been verified: cuts its trailer off, and refuses a replay.
  bool admit(Bytes& packet, Numbers& numbers);

 private:
  std::optional<wire::Cipher> cipher_;
  std::uint64_t incarnation_;
  Statistics& statistics_;
};

}  // namespace sennit::reliable
