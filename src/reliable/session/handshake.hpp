#pragma once

#include <deque>

#include "reliable/session/active_sessions.hpp"

namespace sennit::reliable {

/// Carries out the handshake that `Sessions` judges, and deals with every packet that belongs to no open session.
/// An unauthenticated packet allocates nothing, and draws at most a rejection: a smaller packet, at a bounded rate.
class Handshake {
 public:
  Handshake(SharedState& shared, ActiveSessions& active_sessions)
      : shared_(shared), active_sessions_(active_sessions) {}

  /// Starts the deadline of an attempt at a session. Its first hello is for `greet`, or else for a keepalive.
  [[gnu::noinline]] void begin_attempt(PeerIndex peer, Time now);
  /// For an attempt that has no active session yet: introduces us, sends a first hello, or waits for the peer's.
  [[gnu::noinline]] void greet(PeerIndex peer, bool has_backlog, Time now);
  /// Sends the active session's first hello, and sets the timer that repeats it.
  [[gnu::noinline]] void repeat(ActiveSession& active, Time now);
  [[gnu::noinline]] void take(const Address& from, ConstBytes packet, Time now);
  /// Sends a first hello, once.
  void send_hello(PeerIndex peer, Time now);
  /// Hellos for which the provider had no room wait in order, since nothing else would remember to answer them.
  bool has_unsent() const { return !unsent_.empty(); }
  [[gnu::noinline]] void send_unsent(std::size_t most, Time now);
  /// From now on, opens only the sessions that we are asking for.
  void turn_away_newcomers() { closing_ = true; }

 private:
  void take_hello(const Address& from, ConstBytes packet, Time now);
  void take_hello(PeerIndex peer, const wire::Hello& hello, Time now);
  void take_stateless_reset(const Address& from, std::uint64_t session_id, Time now);
  void open(PeerIndex peer, const wire::Hello& hello, Time now);
  void introduce(PeerIndex peer, const wire::Hello& foreseen, Time now);
  /// Makes the session that the hello names the present one.
  ActiveSession& adopt(PeerIndex peer, const wire::Hello& hello, Time now);
  /// Learns from a hello that echoes our challenge.
  void take_answer(ActiveSession& active, const wire::Hello& hello, Time now);
  /// Has a packet leave at once, and all carry our confirmation until the peer is heard.
  void confirm(ActiveSession& active);
  void send(PeerIndex peer, wire::Hello hello, bool echoes_padded, Time now, const paths::Turn& turn = {});
  void reject(const Address& to, wire::Kind kind, std::uint64_t id, Time now);

  SharedState& shared_;
  ActiveSessions& active_sessions_;
  std::deque<std::pair<wire::Hello, paths::Turn>> unsent_;
  RateLimit rejections_to_peers_{std::chrono::microseconds(500), 64};
  /// One to a forged address on our own subnet holds room in the socket until ARP gives up (journal/security.md).
  RateLimit rejections_to_unknown_{std::chrono::milliseconds(50), 64};
  bool closing_ = false;
};

}  // namespace sennit::reliable
