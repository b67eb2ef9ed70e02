#pragma once

#include <deque>

#include "reliable/lifecycle/graceful_close.hpp"
#include "reliable/lifecycle/handshake.hpp"

namespace sennit::reliable {

/// Acts on the client's wish to send to a peer, or to have it watched. Such a note carries no time, so it waits here
/// until the transport next runs. A session is then opened if need be, and lent an active session when one is free.
class SessionStarter {
 public:
  SessionStarter(const TransportClient& client, Sessions& sessions, ActiveSessions& active_sessions,
                 Handshake& handshake, const GracefulClose& close, Liveness& liveness, ReadyList& ready_list,
                 Statistics& statistics)
      : client_(client),
        sessions_(sessions),
        active_sessions_(active_sessions),
        handshake_(handshake),
        close_(close),
        liveness_(liveness),
        ready_list_(ready_list),
        statistics_(statistics) {}

  [[gnu::noinline]] void want(PeerIndex peer) { wanted_.push_back(peer); }
  bool has_wanted() const { return !wanted_.empty(); }
  bool has_deferred() const { return !deferred_.empty(); }
  /// Starts the deferred sessions for which there is room by now, and at most `most` of the wanted ones.
  void run(std::size_t most, Time now);

 private:
  void take_up(PeerIndex peer, Time now);

  const TransportClient& client_;
  Sessions& sessions_;
  ActiveSessions& active_sessions_;
  Handshake& handshake_;
  const GracefulClose& close_;
  Liveness& liveness_;
  ReadyList& ready_list_;
  Statistics& statistics_;

  std::deque<PeerIndex> wanted_;  ///< The peers that the client has named and `run` has yet to look at, oldest first.
  /// The peers with data to send that wait for an active session to become free, oldest first. If dead peers hold them
  /// all, the keepalive lends one soon.
  std::deque<PeerIndex> deferred_;
};

}  // namespace sennit::reliable
