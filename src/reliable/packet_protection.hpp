// Gives each active session its codecs, numbers its packets, and refuses replays.
//
// Invariant: no packet number is used twice under one key, or accepted twice, however often the session has been idle.
// A number is spent once it is taken, even if its packet never leaves. A session's numbers are consecutive, as the
// replay window needs, yet an idle one keeps no counter: it resumes at a number that no session has reached.
#pragma once

#include <optional>

#include "reliable/send/send_stream.hpp"
#include "reliable/session/sessions.hpp"
#include "wire/burst_codec.hpp"
#include "wire/replay_window.hpp"

namespace sennit::reliable {

class PacketProtection {
 public:
  /// What one active session holds. Only encryption uses the numbers.
  struct State {
    wire::BurstCodec out, in;
    std::uint64_t next_sent = 0;  ///< The number that our next packet will bear.
    wire::ReplayWindow received;  ///< Which of the peer's recent packet numbers have been seen.
  };

  PacketProtection(bool encrypt, const Secret& job_key, std::uint64_t incarnation);

  /// The bytes of each packet that are header and trailer.
  std::size_t overhead_bytes() const { return wire::Header::kBytes + (job_key_ ? wire::PacketKey::kTrailerBytes : 0); }

  /// Returns the state with which a session goes on after it has been idle.
  State resume(const Session& session) const { return state_of(session, session.active.replay_floor()); }
  /// Makes the session idle, and keeps in it what is needed to refuse replays.
  static void suspend(Session& session, const State& state) {
    session.active = ActiveLink::idle(state.received.next());
  }
  /// Call when a new session opens, with new keys. The peer's numbers may start again. `state` is null if it is idle.
  void restart(Session& session, State* state) const;

  /// Returns the first of the numbers for so many packets.
  std::uint64_t take_numbers(std::size_t packets, State& state);
  /// Fills `to` with packets of the stream, from the header's offset on, as `BurstCodec::seal` does.
  void seal(Bytes to, std::size_t packet_bytes, const wire::Header& header, std::size_t frame_bytes, SendStream& stream,
            State& state);

  /// Whether an intact packet is later than all that were admitted, so that `admit` will accept it.
  bool is_latest(ConstBytes packet, const State& state) const {
    return !job_key_ || wire::PacketKey::number_of(packet) >= state.received.next();
  }
  /// Notes the numbers of an intact packet and of the rest of its train, which are `count` in all. Returns how many
  /// come before the first replay.
  std::size_t admit(ConstBytes packet, std::size_t count, State& state) const {
    return job_key_ ? state.received.accept_run(wire::PacketKey::number_of(packet), count) : count;
  }

 private:
  State state_of(const Session& session, std::uint64_t replay_floor) const;

  std::optional<Secret> job_key_;  ///< Empty without encryption.
  std::uint64_t incarnation_;
  std::uint64_t first_unused_number_ = 0;
};

}  // namespace sennit::reliable
