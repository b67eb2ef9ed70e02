// Keeps telling the peers that have been given up, for as long as our machine may be vouching for us to them.
//
// Whatever made a peer silent has probably lost our reset too. One that sends keepalives finds out by its next, but one
// that relies on the machine link may have no turn for hours. So it is sent what that keepalive would draw, a stateless
// reset, with exponential back-off. That ends nothing by itself: the peer asks whether we hold the session.
//
// Invariant: nothing is sent to a machine that sends no heartbeats, and no timer runs.
#pragma once

#include <map>

#include "reliable/lifecycle/hello_sender.hpp"

namespace sennit::reliable {

class ResetRepeater {
 public:
  ResetRepeater(const Sessions& sessions, const link::MachineLink& link, HelloSender& hellos)
      : sessions_(sessions), link_(link), hellos_(hellos) {}

  /// Call when the peer is sent a reset, before its session ends.
  void add(PeerIndex peer, Time now);
  /// Call when the machine link runs.
  void run(Time now);

 private:
  struct Reset {
    std::uint64_t session_id;   ///< What the peer's packets bore.
    std::uint64_t incarnation;  ///< The peer's.
    Duration gap;
    Time due;
  };

  /// Repeats a reset that is due. Returns false once the peer cannot be holding that session.
  bool repeat(PeerIndex peer, Reset& reset, Time now);

  const Sessions& sessions_;
  const link::MachineLink& link_;
  HelloSender& hellos_;
  std::map<PeerIndex, Reset> resets_;
};

}  // namespace sennit::reliable
