#pragma once

#include <vector>

#include "base/rate_limit.hpp"
#include "base/timer_heap.hpp"
#include "reliable/shared_state.hpp"

namespace sennit::reliable {

/// The pool of working state. A session borrows an `ActiveSession` with its first packet and returns it once it has
/// been idle for a while, so memory follows the number of busy peers and not of known ones. This class also keeps their
/// timers, and ends sessions. Invariant: every active session that is lent has an entry among the timers.
class ActiveSessions {
 public:
  explicit ActiveSessions(SharedState& shared) : shared_(shared) {}

  /// The peer's active session, lent now if it had none.
  ActiveSession& of(PeerIndex peer, Time now);
  /// Whether so many are lent that this endpoint is the centre of a gather or the like.
  bool many() const { return pool_.lent() > shared_.options.most_waiters / 32; }
  /// Whether sending to one more peer should wait. Active sessions that wait for our grants do not count: two busy
  /// endpoints would otherwise wait for each other.
  bool scarce() const { return pool_.lent() > shared_.grants.waiting() + shared_.options.most_waiters / 4; }
  /// Whether a packet from this peer may be taken in. When far too many active sessions are lent, new ones are lent at
  /// a fixed rate and other packets are dropped: not none, since dead peers may be holding the rest.
  bool admits(PeerIndex peer, Time now) {
    return pool_.lent() <= shared_.options.most_waiters * 9 / 8 || shared_.sessions[peer].active != nullptr ||
           beyond_limit_.allows(now);
  }
  /// Whether the peer has been silent in an open session for so long that it may have given the session up during a
  /// partition. Such a session carries nothing new until the peer answers in it (journal/restarts.md).
  bool dormant(PeerIndex peer, Time now) const;
  /// Sets the active session's streams to where its session stands.
  void rewind(ActiveSession& active, Time now);
  /// Whether the active session has nothing unfinished.
  static bool idle(const ActiveSession& active);
  /// Takes the active session back if it has been idle for long enough. Returns whether it did.
  bool reclaim(ActiveSession& active, Time now);

  /// Makes sure that the active session comes up by the earliest of its deadlines.
  [[gnu::noinline]] void arm(ActiveSession& active, Time now);
  /// The same, if only the timers of its streams can have been brought forward. Mostly an earlier entry covers them.
  void arm_for_streams(ActiveSession& active, Time now) {
    if (std::min(active.out.next_deadline(), active.in.next_deadline()) < active.timer_at) arm(active, now);
  }
  ActiveSession* next_due(Time now);
  Time next_deadline() const { return aborted_.empty() ? timers_.next_deadline() : Time{}; }

  /// Stops a session's traffic now, and leaves ending it to `next_aborted`'s caller. Safe from within the client.
  void abort(PeerIndex peer, Errc reason);
  bool has_aborted() const { return !aborted_.empty(); }
  std::optional<PeerIndex> next_aborted();
  /// Ends the session or the attempt at one, and tells the client.
  void end_session(PeerIndex peer, Errc reason, Time now);
  /// Ends a session that has nothing under way, and does not tell the client.
  void drop_unused_session(PeerIndex peer, Time now) { forget_session(peer, now); }

  /// Calls `visit(active)` for each active session that is lent.
  template <class Visit>
  void for_each(Visit visit) {
    pool_.for_each([&](ActiveSession& active) {
      if (active.session != nullptr) visit(active);
    });
  }

 private:
  /// Every session ends here. Returns its stream, whose loans are still out.
  SendStream forget_session(PeerIndex peer, Time now);
  Time reclaim_at(const ActiveSession& active) const;
  void give_back(ActiveSession& active);

  SharedState& shared_;
  Pool<ActiveSession> pool_;
  TimerHeap<PeerIndex> timers_;
  std::vector<PeerIndex> aborted_;
  /// In wrapping hundredths of a second. Written when an active session is taken back.
  PerPeer<std::uint32_t> last_heard_;
  RateLimit beyond_limit_{std::chrono::microseconds(50), 64};
};

}  // namespace sennit::reliable
