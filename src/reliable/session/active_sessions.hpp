#pragma once

#include "base/rate_limit.hpp"
#include "base/timer_heap.hpp"
#include "reliable/loss/mtu_cache.hpp"
#include "reliable/send/ready_list.hpp"
#include "transport/liveness.hpp"

namespace sennit::reliable {

/// The pool of working state. A session borrows an `ActiveSession` with its first packet and returns it once it has
/// been idle for a while, so memory follows the number of busy peers and not of known ones. This class also keeps their
/// timers. Invariant: every active session that is lent has an entry among the timers.
class ActiveSessions {
 public:
  ActiveSessions(Sessions& sessions, Liveness& liveness, PacketProtection& protection, NetworkEstimates& network,
                 Random& jitter, ReadyList& ready_list, GrantScheduler& grants, PagePool& pages, MtuCache& mtu_cache,
                 std::size_t most_waiters)
      : sessions_(sessions),
        liveness_(liveness),
        protection_(protection),
        network_(network),
        jitter_(jitter),
        ready_list_(ready_list),
        grants_(grants),
        pages_(pages),
        mtu_cache_(mtu_cache),
        most_waiters_(most_waiters) {}

  /// The peer's active session, lent now if it had none.
  ActiveSession& of(PeerIndex peer, Time now);
  /// Opens the session that the hello names, and returns its active session.
  ActiveSession& open(PeerIndex peer, const wire::Hello& hello, Time now);
  /// Whether so many sessions are active (by default over 256) that this endpoint is the centre of a gather or the
  /// like.
  bool many() const { return pool_.lent() > most_waiters_ / 32; }
  /// Whether so many sessions are active that starting to send to another peer should wait. Those that are queued for
  /// our grants do not count, or two busy endpoints would wait for each other.
  bool scarce() const { return pool_.lent() > grants_.waiting() + most_waiters_ / 4; }
  /// Whether so many senders are queued for a grant that a newcomer must be turned away.
  bool too_many_wait() const { return grants_.waiting() >= most_waiters_; }
  /// Queues grants for senders that were turned away, as far as there is room for them now.
  void call_back(Time now);
  /// Whether a packet from this peer may be taken in. When far too many sessions are active, further ones are activated
  /// only at a fixed rate. That rate is not zero, since dead peers may be holding the rest.
  bool admits(PeerIndex peer, Time now) {
    return pool_.lent() <= most_waiters_ * 9 / 8 || sessions_[peer].active != nullptr || beyond_limit_.allows(now);
  }
  /// Whether the peer has been silent in an open session for so long that it may have given the session up during a
  /// partition. Such a session carries nothing new until the peer answers in it (journal/restarts.md).
  bool dormant(PeerIndex peer, Time now) const;
  /// Whether the session is dormant, and the peer has echoed nothing recent.
  bool stays_dormant(const ActiveSession& active, Time now) const;
  /// Whether the peer has answered a packet so recent that it cannot have given the session up since. Without that, or
  /// new data, a packet shows nothing: it may be a late copy, or come from a peer that does not hear us.
  bool has_recent_echo(const ActiveSession& active, Time now) const;
  /// Whether the peer has been watched, without an answer, for as long as it takes a session to become dormant.
  bool watched_through_silence(PeerIndex peer, Time now) const {
    return liveness_.silence(peer, now) >= dormant_after();
  }
  /// Starts both streams of the active session afresh, at the offsets that its `Session` has kept.
  void rewind(ActiveSession& active, Time now);
  /// Call when a packet for this address was too large. It makes those for the same machine as small as need be.
  void path_shrank(const Address& to, Time now);
  /// Whether the session has nothing to send, acknowledge, reassemble or confirm, and waits for nothing.
  static bool idle(const ActiveSession& active);
  /// Takes the active session back if it has been idle for long enough. Returns whether it did.
  bool reclaim(ActiveSession& active, Time now);
  /// Takes the active session back at once, because its session is ending.
  void give_back(ActiveSession& active);

  /// Makes sure that `next_due` returns the session by the earliest of its deadlines. Call it after changing one.
  [[gnu::noinline]] void arm(ActiveSession& active, Time now);
  /// A cheaper `arm`, for when only the timers of the session's two streams can have been brought forward.
  void arm_for_streams(ActiveSession& active, Time now) {
    if (std::min(active.out.next_deadline(), active.in.next_deadline()) < active.timer_at_) arm(active, now);
  }
  ActiveSession* next_due(Time now);
  /// Call before sleeping. A wake-up costs more than a packet, so it drops the next timers while they have nothing to
  /// do.
  void skip_needless_timers();
  Time next_deadline() const { return timers_.next_deadline(); }

  /// Calls `visit(active)` for each active session that is lent.
  template <class Visit>
  void for_each(Visit visit) {
    pool_.for_each([&](ActiveSession& active) {
      if (active.session != nullptr) visit(active);
    });
  }

 private:
  Duration dormant_after() const { return liveness_.deadline() / 2; }
  Time reclaim_at(const ActiveSession& active) const;

  Sessions& sessions_;
  Liveness& liveness_;
  PacketProtection& protection_;
  NetworkEstimates& network_;
  Random& jitter_;
  ReadyList& ready_list_;
  GrantScheduler& grants_;
  PagePool& pages_;
  MtuCache& mtu_cache_;
  std::size_t most_waiters_;

  Pool<ActiveSession> pool_;
  TimerHeap<PeerIndex> timers_;
  /// When each idle session's peer was last heard, in hundredths of a second that wrap. Written when an active session
  /// that has heard its peer is taken back.
  PerPeer<std::uint32_t> last_heard_;
  RateLimit beyond_limit_{std::chrono::microseconds(50), 64};
};

}  // namespace sennit::reliable
