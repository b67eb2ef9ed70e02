// Ends sessions, for whatever reason, and has every mechanism forget them.
//
// Invariant: the client hears that a session has ended before it gets back the payloads that were in flight in it.
#pragma once

#include "reliable/lifecycle/reset_repeater.hpp"
#include "reliable/send/transmitter.hpp"
#include "reliable/session/active_sessions.hpp"

namespace sennit::reliable {

class Teardown {
 public:
  Teardown(TransportClient& client, Sessions& sessions, ActiveSessions& active_sessions, Transmitter& transmitter,
           HelloSender& hellos, ResetRepeater& resets, SentRecords& records, ProbePacer& pacer, paths::Paths& paths,
           Statistics& statistics)
      : client_(client),
        sessions_(sessions),
        active_sessions_(active_sessions),
        transmitter_(transmitter),
        hellos_(hellos),
        resets_(resets),
        records_(records),
        pacer_(pacer),
        paths_(paths),
        statistics_(statistics) {}

  /// Ends the sessions that have been aborted. Each peer that does not know the reason already is sent a reset, or a
  /// dismissal if it has been replaced.
  void reap_aborted(Time now);
  /// Ends the session or the attempt at one, and tells the client.
  void end_session(PeerIndex peer, Errc reason, Time now);
  /// Ends a session that has nothing under way, and does not tell the client.
  void drop_unused_session(PeerIndex peer, Time now) { forget_session(peer, now); }

 private:
  /// Every session ends here. Returns its stream, whose payloads the client has yet to get back.
  SendStream forget_session(PeerIndex peer, Time now);

  TransportClient& client_;
  Sessions& sessions_;
  ActiveSessions& active_sessions_;
  Transmitter& transmitter_;
  HelloSender& hellos_;
  ResetRepeater& resets_;
  SentRecords& records_;
  ProbePacer& pacer_;
  paths::Paths& paths_;
  Statistics& statistics_;
};

}  // namespace sennit::reliable
