#pragma once

#include "reliable/lifecycle/hello_sender.hpp"
#include "reliable/lifecycle/teardown.hpp"
#include "reliable/session/active_sessions.hpp"

namespace sennit::reliable {

/// Carries out the handshake that `Sessions` judges, and deals with every packet that belongs to no open session.
/// An unauthenticated packet allocates nothing, and draws at most a rejection: a smaller packet, at a bounded rate.
class Handshake {
 public:
  Handshake(const Options& options, TransportClient& client, PeerTable& peers, Sessions& sessions,
            ActiveSessions& active_sessions, HelloSender& hellos, Teardown& teardown, Liveness& liveness,
            ProofOfLife& proof_of_life, NetworkEstimates& network, Random& jitter, paths::Paths& paths,
            ReadyList& ready_list, Statistics& statistics)
      : options_(options),
        client_(client),
        peers_(peers),
        sessions_(sessions),
        active_sessions_(active_sessions),
        hellos_(hellos),
        teardown_(teardown),
        liveness_(liveness),
        proof_of_life_(proof_of_life),
        network_(network),
        jitter_(jitter),
        paths_(paths),
        ready_list_(ready_list),
        statistics_(statistics) {}

  /// Marks the session as connecting, and starts its deadline. It sends nothing: `initiate` or a keepalive does.
  [[gnu::noinline]] void begin_attempt(PeerIndex peer, Time now);
  /// Makes the first move of an attempt: opens the session at once by an introduction, sends a first hello, or waits
  /// for the peer's.
  [[gnu::noinline]] void initiate(PeerIndex peer, bool has_backlog, Time now);
  /// Sends the active session's first hello, and sets the timer that repeats it.
  [[gnu::noinline]] void repeat(ActiveSession& active, Time now);
  /// `arrived_bytes` is the size of the packet together with any envelope that it came in.
  [[gnu::noinline]] void take(const Address& from, ConstBytes packet, std::size_t arrived_bytes, Time now);
  /// Call with the hello that follows a packet of an open session. If two introductions have crossed, nothing else says
  /// how old that packet is.
  [[gnu::noinline]] void read_clock(PeerIndex peer, ConstBytes packet, Time now);
  /// From now on, opens only the sessions that we are asking for.
  void turn_away_newcomers() { closing_ = true; }

 private:
  void count_in_crowd(PeerIndex peer, Time now);
  void take_hello(const Address& from, ConstBytes packet, std::size_t arrived_bytes, Time now);
  void take_hello(PeerIndex peer, const wire::Hello& hello, Time now);
  /// The peer at this address, if our session with it, or our attempt at one, has this nonce.
  std::optional<PeerIndex> peer_with_our_nonce(const Address& address, std::uint64_t nonce) const;
  void take_dismissal(const wire::Hello& dismissal);
  void take_stateless_reset(const Address& from, std::uint64_t session_id, Time now);
  /// Whether a hello that could open a session must first come again, at a size which shows that data can pass.
  bool needs_padding(PeerIndex peer, const wire::Hello& hello, Time now) const;
  /// Whether an attempt is in the last eighth of its deadline, and so may end before a new session could prove its peer
  /// alive.
  bool is_running_out(PeerIndex peer, Time now) const;
  void open(PeerIndex peer, const wire::Hello& hello, Time now);
  void introduce(PeerIndex peer, const wire::Hello& foreseen, Time now);
  /// Opens the session that the hello names, stops repeating our first hello, and queues the session for a turn.
  ActiveSession& adopt(PeerIndex peer, const wire::Hello& hello, Time now);
  /// Takes a proof of life and a round trip from a hello that echoes our challenge. `inherits_operations` is true if
  /// the session takes over those of the one before it.
  void take_answer(ActiveSession& active, const wire::Hello& hello, bool inherits_operations, Time now);
  /// Makes the session send a packet at once, and attach our confirmation to every packet until the peer is heard.
  void confirm(ActiveSession& active);

  const Options& options_;
  TransportClient& client_;
  PeerTable& peers_;
  Sessions& sessions_;
  ActiveSessions& active_sessions_;
  HelloSender& hellos_;
  Teardown& teardown_;
  Liveness& liveness_;
  ProofOfLife& proof_of_life_;
  NetworkEstimates& network_;
  Random& jitter_;
  paths::Paths& paths_;
  ReadyList& ready_list_;
  Statistics& statistics_;
  bool closing_ = false;
};

}  // namespace sennit::reliable
