// Who is admitted, and which of a peer's incarnations we are talking to (P5).
//
// A session is a pair of nonces, one from each side. For every peer we always have a *next* nonce, a keyed hash
// of our incarnation, both addresses and an epoch, so offering it costs no state. A session opens only on a hello that
// echoes that nonce, with a recent timestamp of ours: only the answer to a current challenge. Opening or ending a
// session moves the epoch on, so nothing said before can open another, and a delayed hello from an old incarnation
// cannot evict the new one.
//
//     A -> B   hello(a)                 a first hello
//     B -> A   hello(b, echo a)         an answer: A opens, and may send data at once
//     A -> B   hello(a, echo b, next)   a confirmation: B opens. It rides on every packet until B is heard.
//
// This is TCP's three-way handshake with the state of SYN cookies, that is none, and with simultaneous open.
// The rules are the same on both sides, so two first hellos that cross open one session. A side that doubts its session
// sends the confirmation again; a peer that does not hold the session answers `next`, which replaces it.
//
// The very first session of two addresses needs no challenge, as with QUIC's 0-RTT (RFC 9001, section 4.6). Whoever
// holds the job's key and knows the peer's incarnation can work out the peer's nonce for epoch 0. So it opens at once,
// and sends the confirmation, marked as an *introduction*, on its first packets. That nonce serves only once in an
// incarnation's life, which is what stops a replay. A peer that turns an introduction down answers it like any other
// confirmation, and the handshake goes on from there. journal/first-contact.md has the reasoning.
//
// An introduction has no timestamp to echo. It says instead for how long its sender has known the receiver's
// incarnation. The receiver has lived for at least that long, so that bounds the introduction's age as an echo would.
// Where that bound has become loose, it counts from a barrier of the job instead: see base/milestones.hpp.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/sip_hash.hpp"
#include "reliable/congestion/queueing_delay.hpp"
#include "reliable/options.hpp"
#include "reliable/session/active_link.hpp"
#include "reliable/session/peer_clock.hpp"
#include "sennit/status.hpp"
#include "transport/peer_table.hpp"
#include "wire/hello.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable {

/// All that this layer keeps for good about a peer.
struct Session {
  enum class State : std::uint8_t { closed, connecting, open };

  std::uint64_t nonce = 0;
  std::uint64_t peer_nonce = 0;
  /// The peer's incarnation in the present or the last session, or 0 before the first.
  std::uint64_t peer_incarnation = 0;
  /// The offset at which our stream resumes. It is up to date only while there is no active session, as `received` is.
  wire::Offset sent = 0;
  wire::Offset received = 0;
  ActiveLink active;
  QueueingDelay queueing_delay;
  /// How often a session with this peer, or an attempt at one, has opened or ended. Our next nonce depends on it.
  std::uint32_t epoch : 28 = 0;
  /// Whether, in the present attempt, we have answered a small hello by asking for a padded one.
  std::uint32_t asked_for_padding : 1 = false;
  /// Whether a session with this peer now needs the full handshake, and no introduction (0-RTT) is made or accepted.
  /// Set for good once a session has opened or ended, we have answered a hello, or we are told of a restart.
  std::uint32_t needs_challenge : 1 = false;
  /// Whether we have taken in any session packet from the peer's incarnation `peer_incarnation`, in any session.
  std::uint32_t took_packet : 1 = false;
  std::uint16_t packet_bytes = 0;
  State state = State::closed;
  /// The reason for which the session has been aborted, or `ok`. Once it is set the session carries nothing more.
  Errc close_reason = Errc::ok;

  bool usable() const { return state == State::open && close_reason == Errc::ok; }
};
static_assert(sizeof(Session) <= 64);

/// The ids that a session's packets bear, one for each direction.
struct SessionIds {
  std::uint64_t outgoing = 0;
  std::uint64_t incoming = 0;
};

class Sessions {
 public:
  /// What a verified hello calls for.
  enum class Verdict : std::uint8_t {
    ignore,
    answer,     ///< The hello is to be answered with `answer_to`.
    open,       ///< The hello answers our challenge: end the present session, if any, and `open` the new one.
    reconfirm,  ///< The peer does not know yet that we hold the session, so our confirmation must be sent again.
  };

  Sessions(const Options& options, const Address& own_address, std::size_t packet_bytes, const PeerTable& peers);

  Session& operator[](PeerIndex peer) { return sessions_[peer]; }
  /// The peer's record, without allocating one. It may be null if no session with the peer has been attempted.
  const Session* find(PeerIndex peer) const { return sessions_.find(peer); }
  const PerPeer<Session>& all() const { return sessions_; }
  /// The incarnation for which the peer's machine may vouch: that of the open session, or else the one that was named,
  /// or else the last one met. It is 0 only if whoever has the address counts as the peer.
  std::optional<std::uint64_t> awaited_incarnation(PeerIndex peer) const {
    const Session* session = find(peer);
    if (session != nullptr && session->state == Session::State::open) return session->peer_incarnation;
    if (options_.admits(peer, {})) return 0;
    if (const std::uint64_t named = options_.named_incarnation(peer)) return named;
    if (session != nullptr && session->peer_incarnation != 0) return session->peer_incarnation;
    return std::nullopt;
  }
  const Address& own_address() const { return own_address_; }
  const Address& address_of(PeerIndex peer) const { return peers_.address_of(peer); }
  std::optional<PeerIndex> peer_at(const Address& address) const { return peers_.find(address); }

  /// The peer whose open session has this incoming id, if there is one.
  std::optional<PeerIndex> addressed_by(std::uint64_t session_id) const;
  /// The active session that has this incoming id, or null. Unlike `addressed_by`, it does not check that it is open.
  ActiveSession* active_for(std::uint64_t session_id) const;
  SessionIds ids_of(const Session& session) const;
  /// The peer to which we are sending first hellos or introductions that bear this nonce of ours, if there is one.
  std::optional<PeerIndex> connecting_with(std::uint64_t nonce) const;

  /// When we sent the hello that this one answers. It must not be an introduction.
  static Time challenged_at(const wire::Hello& hello) { return wire::time_of(hello.echo_timestamp); }
  /// What is known of the peer's clock in the present session.
  PeerClock& clock_of(PeerIndex peer) { return clocks_[peer]; }
  /// Learns the peer's clock from a hello of the present session.
  void read_clock(PeerIndex peer, const wire::Hello& hello, Time now);
  /// The clock whose times a `PeerClock` must be given.
  const AgeClock& age_clock() const { return age_clock_; }
  /// Call after packets have been read, before they are taken in.
  void read_age_clock(Time now) { age_clock_.observe(options_.time_suspended(), options_.time_reached(), now); }
  /// The age from which a packet is refused.
  Duration age_limit() const { return options_.settings.peer_timeout; }
  /// Whether the session is open, and with an incarnation that has since been replaced.
  bool is_with_replaced(const Session& session) const {
    return session.state == Session::State::open && options_.is_replaced(session.peer_incarnation);
  }
  Verdict judge(PeerIndex peer, const wire::Hello& hello, Time now);
  void start_connecting(PeerIndex peer);
  /// Works out what the peer would answer to a first hello. That is possible only for the first session with a peer
  /// whose incarnation is known.
  std::optional<wire::Hello> foresee_answer(PeerIndex peer, Time now);
  /// Records the session that the hello names as open. Call it after the verdict `open`, or with a foreseen answer.
  void open(PeerIndex peer, const wire::Hello& hello);
  void close(PeerIndex peer);
  /// Stops a session's traffic now, and leaves ending it to the caller of `next_aborted`. Safe from within the client.
  void abort(PeerIndex peer, Errc reason);
  bool has_aborted() const { return !aborted_.empty(); }
  std::optional<PeerIndex> next_aborted();
  void require_challenge(PeerIndex peer) { sessions_[peer].needs_challenge = true; }
  /// Makes answers to what we sent before `now` too old to open a session. Our nonce stays: if it changed, a live peer
  /// could open a session with the old one while we open another with the new one, and both would fail.
  void void_challenges(PeerIndex peer, Time now);

  /// Builds a first hello for the peer or, if the session is open, a confirmation that echoes `peer_timestamp`.
  wire::Hello hello_to(PeerIndex peer, wire::Timestamp peer_timestamp, Time now);
  /// The signed hello that follows each packet of a session whose confirmation is pending.
  std::vector<std::byte> sealed_confirmation(const ActiveSession& active, Time now);
  wire::Hello answer_to(PeerIndex peer, const wire::Hello& hello, Time now);
  /// Builds the packet that tells the peer, whose nonce this is, that it has been replaced.
  wire::Hello dismissal_of(PeerIndex peer, std::uint64_t peer_nonce, Time now);

  std::uint64_t incarnation() const { return options_.incarnation; }
  /// How many sessions are open or being attempted.
  std::size_t live() const { return live_; }

 private:
  /// The peer that a nonce of ours, or an incoming session id, stands for, if its session `matches`.
  template <class Predicate>
  std::optional<PeerIndex> find_peer(std::uint64_t nonce_or_id, Predicate matches) const;
  /// Masks or unmasks the low bits of a nonce or an id, which stand for a peer.
  std::uint64_t toggle_peer_bits(std::uint64_t nonce_or_id) const;
  /// The secret from which the endpoint with this incarnation and address derives all of its nonces.
  std::uint64_t seed_of(std::uint64_t incarnation, const Address& address) const;
  std::uint64_t nonce_for(std::uint64_t seed, const Address& peer, std::uint32_t epoch) const;
  /// The earliest time at which the hello can have been sent, by the `AgeClock`.
  Time earliest_sent(const wire::Hello& hello) const;
  /// What our introductions count from. With the id 0 it stands for our birth, and the naming of our peers.
  Milestone origin(Time now) const;
  bool is_fresh(PeerIndex peer, const Session& session, const wire::Hello& hello, Time now) const;
  std::uint64_t session_id(std::uint64_t receiver_nonce, std::uint64_t sender_nonce) const;
  std::uint64_t next_nonce(PeerIndex peer, const Session& session) const;

  const Options& options_;
  const PeerTable& peers_;
  Address own_address_;
  std::size_t packet_bytes_;
  SipHash id_hash_;
  SipHash nonce_hash_;
  SipHash mask_hash_;
  std::uint64_t seed_;
  PerPeer<Session> sessions_;
  AgeClock age_clock_;
  PerPeer<PeerClock> clocks_;
  /// For each peer, the time before which our challenges are void. Set when the application reports that it has
  /// restarted.
  PerPeer<Time> voided_until_;
  std::vector<PeerIndex> aborted_;  ///< The peers whose sessions have been aborted, and have yet to be ended.
  std::size_t live_ = 0;
};

}  // namespace sennit::reliable
