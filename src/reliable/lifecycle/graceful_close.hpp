// Closing an endpoint in good order.
//
// Each session waits until the peer has all of our stream, and then sends a FIN, which carries our last
// acknowledgement. The peer ends the session and answers with a stateless reset. That answer can be lost after the
// peer has gone, so FINs are counted, not timed: there is no state like TCP's TIME-WAIT.
//
// Invariant: the first FIN leaves only once all of our stream is acknowledged, or the time for that has run out.
#pragma once

#include <vector>

#include "reliable/lifecycle/keepalive.hpp"
#include "reliable/send/transmitter.hpp"
#include "reliable/session/active_sessions.hpp"

namespace sennit::reliable {

class GracefulClose {
 public:
  GracefulClose(const TransportClient& client, Sessions& sessions, ActiveSessions& active_sessions,
                Keepalive& keepalive, Transmitter& transmitter, PacketBuilder& packet_builder, Random& jitter)
      : client_(client),
        sessions_(sessions),
        active_sessions_(active_sessions),
        keepalive_(keepalive),
        transmitter_(transmitter),
        packet_builder_(packet_builder),
        jitter_(jitter) {}

  void begin();
  bool begun() const { return begun_; }
  std::size_t lingering_peers() const;

  /// Sends the first FIN to some of the peers that have acknowledged all of our stream by now.
  void run(Time now);
  Time next_deadline() const { return begun_ && lingering_peers() != 0 ? next_drain_ : kNever; }
  /// Sends one FIN to each peer that has had none, even if it has not acknowledged all of our stream.
  void cut_short(Time now);
  /// Sends a FIN, and sets the timer that repeats it.
  void send_fin(ActiveSession& active, Time now);

 private:
  const TransportClient& client_;
  Sessions& sessions_;
  ActiveSessions& active_sessions_;
  Keepalive& keepalive_;
  Transmitter& transmitter_;
  PacketBuilder& packet_builder_;
  Random& jitter_;

  bool begun_ = false;
  std::vector<PeerIndex> to_close_;  ///< Peers that have not been sent a FIN yet.
  Time next_drain_{};
};

}  // namespace sennit::reliable
