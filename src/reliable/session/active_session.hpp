#pragma once

#include "reliable/receive/receive_state.hpp"
#include "reliable/send/send_state.hpp"
#include "reliable/session/sessions.hpp"
#include "sennit/datagram_provider.hpp"
#include "wire/replay_window.hpp"

namespace sennit::reliable {

/// The working state of a session. It is lent while packets flow, and taken back soon after they stop.
struct ActiveSession {
  PeerIndex peer{};
  std::uint16_t packet_bytes = 0;  ///< The session's, unless large packets have been vanishing.
  std::uint8_t fins_left = 0;
  bool final_ack_requested = false;  ///< We are closing, and have asked for its last acknowledgement.
  bool pushed = false;  ///< Its stream holds records that the client has pushed, and it has had no turn since.
  bool held = false;    ///< Which list `quick_hook` is in.
  bool heard = false;   ///< A packet of the peer's has arrived since the active session was lent.
  Session* session = nullptr;
  SessionIds ids;  ///< Kept here, because each costs a keyed hash.

  // Only with encryption.
  std::uint64_t next_packet_number = 0;
  wire::ReplayWindow replay_window;

  SendState out;
  ReceiveState in;

  // See session/keepalive.hpp.
  bool owes_padded_probe = false;
  std::uint8_t padded_answers_owed = 0;  ///< Copies of one answer.
  int failures_at_last_shrink = 0;       ///< Of `out.failed_retransmissions()`, those that larger packets account for.

  /// Repeats the first hello or the FIN. It runs for as long as one is unanswered.
  ProbeTimeout handshake_timer;
  bool confirming = false;   ///< The peer may not hold the session, so every packet carries our confirmation.
  bool introducing = false;  ///< We opened the session unasked, and have seen no hello to echo.
  wire::Timestamp hello_timestamp = 0;  ///< The peer's, for our confirmation to echo.

  Time predicted_until{};    ///< See short_path.hpp. Until then, nothing is amiss and no backlog waits for the peer.
  Time held_since = kNever;  ///< When an acknowledgement that has yet to leave was first held back.
  Time last_packet_at{};     ///< Of the last packet either way.
  Time keep_until{};         ///< Set when packets shrink, so that it is not learned anew for every message.
  Time timer_at = kNever;    ///< Its earliest entry among the timers.
  ListHook<ActiveSession> quick_hook;
  ListHook<ActiveSession> bulk_hook;

  void echo_in_hellos(const wire::Hello& hello) {
    hello_timestamp = hello.timestamp;
    introducing = false;
  }
  /// The peer takes no larger packets than this. In a session that we introduced, its first ACK frame says so.
  void limit_packets(std::uint16_t most) {
    if (most >= session->packet_bytes || most < ProviderLimits::least_packet_bytes) return;
    session->packet_bytes = most;
    packet_bytes = std::min(packet_bytes, most);
  }
  /// Whether it has something to send that somebody is blocked on.
  bool is_urgent() const {
    return in.acks.urgency() == AckUrgency::now || out.must_probe() || out.must_retransmit() || owes_padded_probe;
  }
};

}  // namespace sennit::reliable
