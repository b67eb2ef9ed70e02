// The short way for the commonest packet, in each direction, after TCP's header prediction (Jacobson, 1990).
//
// That packet is a whole turn: all that its sender had, under an ACK frame that reports no gap and asks for nothing.
// It tells nothing about the path that the one before it did not, so estimates, congestion control and proofs of life
// can do without it. The general path therefore takes one packet of a session in each millisecond, learns all that
// from it, and if nothing is amiss *predicts* that the session stays so. Until the prediction runs out, such packets
// only move the two streams on. journal/short-path-udp.md has the measurements.
//
// Invariant: whatever is not predicted is left as it was found, for `PacketInput` or `Transmission`. The packets are
// the same either way, so a peer cannot tell which path they took.
#pragma once

#include "reliable/session/active_sessions.hpp"

namespace sennit::reliable {

class ShortPath {
 public:
  static constexpr Duration kPrediction = std::chrono::milliseconds(1);

  ShortPath(SharedState& shared, ActiveSessions& active_sessions)
      : shared_(shared), active_sessions_(active_sessions) {}

  /// Takes the arrival in if it is the predicted packet, and returns whether it was.
  [[gnu::noinline]] bool receive(const Arrival& arrival, Time now);
  /// As `TransportNotes::send_now`. The records wait in the stream for the session's next turn.
  bool push(PeerIndex peer, const PushedRecords& records);
  /// Sends what was pushed, and all of the client's `backlog` bytes, in one packet, and returns whether it did. If not,
  /// it may have pulled records into the stream.
  bool send(ActiveSession& active, std::uint64_t backlog, Time now);

 private:
  bool predicted(const ActiveSession& active, Time now) const {
    return now < active.predicted_until && active.session->usable() && !shared_.network.lossy();
  }
  /// For stream bytes in the predicted packet, on any path.
  static std::size_t room_in_packet(const ActiveSession& active) {
    return active.packet_bytes - wire::WholeTurn::kBytes - wire::Envelope::kBytes;
  }
  void deliver(ActiveSession& active, ConstBytes data, Time now);
  /// Returns whether the client has nothing left, and the stream's unsent bytes fit in `room`.
  bool pull_all(ActiveSession& active, std::size_t room);

  SharedState& shared_;
  ActiveSessions& active_sessions_;
  TransportClient& client_ = shared_.client.record_handler();
};

}  // namespace sennit::reliable
