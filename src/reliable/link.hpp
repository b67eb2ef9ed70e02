#pragma once

#include "reliable/inflow.hpp"
#include "reliable/outflow.hpp"
#include "reliable/packing.hpp"
#include "reliable/sessions.hpp"
#include "reliable/silence.hpp"
#include "wire/replay_window.hpp"

namespace sennit::reliable {

/// The working state of a session. It is lent while packets flow, and taken back soon after they stop.
struct Link {
  PeerIndex peer{};
  std::uint16_t packet_bytes = 0;  ///< The session's, unless large packets have been vanishing.
  std::uint8_t goodbyes_left = 0;
  bool hurried = false;  ///< We are closing, and have asked for its last acknowledgement.
  bool held = false;     ///< Which list `quick_hook` is in.
  Session* session = nullptr;
  SessionIds ids;  ///< Kept here, because each costs a keyed hash.

  // Only with encryption.
  std::uint64_t next_packet_number = 0;
  wire::ReplayWindow replay_window;

  Outflow out;
  Inflow in;
  Packing packing;
  Silence out_silence, in_silence;

  /// Repeats the greeting, the confirmation or the goodbye. It runs for as long as one is unanswered.
  Backoff courtesy;
  bool first_meeting = false;   ///< For our confirmation to say.
  wire::Stamp hello_stamp = 0;  ///< The peer's, for our confirmation to echo.

  Time turn_at{};          ///< When it last sent.
  Time active_at{};        ///< Of the last packet either way.
  Time keep_until{};       ///< Set when packets shrink, so that it is not learned anew for every message.
  Time timer_at = kNever;  ///< Its earliest entry among the timers.
  ListHook<Link> quick_hook;
  ListHook<Link> bulk_hook;

  /// Whether our greeting or confirmation is unanswered, so that the peer may not hold the session.
  bool shaking_hands() const { return courtesy.running() && goodbyes_left == 0; }
  /// The peer has answered. `out_stuck` is how long our data had been stuck before that answer.
  void end_silence(Duration length, Duration out_stuck, Time now) {
    out_silence.ended(length, out_stuck, out.sent(), now);
    in_silence.ended(length, in.stuck_for(now), in.reassembly.highest(), now);
    out_silence.arrived(out.stream.acknowledged());
    in_silence.arrived(in.reassembly.in_order());
  }
  /// Whether it has something to send that somebody is blocked on.
  bool is_urgent() const { return in.urgency() == Urgency::now || out.must_probe() || out.must_repair(); }
};

}  // namespace sennit::reliable
