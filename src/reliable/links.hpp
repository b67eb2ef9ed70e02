#pragma once

#include <vector>

#include "base/rate_limit.hpp"
#include "base/timer_heap.hpp"
#include "reliable/commons.hpp"

namespace sennit::reliable {

/// Lends links to sessions and takes them back, keeps their timers, and ends sessions.
class Links {
 public:
  explicit Links(Commons& commons) : commons_(commons) {}

  /// The peer's link, lent now if it had none.
  Link& of(PeerIndex peer, Time now);
  /// Whether so many are lent that their peers are a crowd.
  bool many() const { return pool_.lent() > commons_.options.most_waiters / 32; }
  /// Whether sending to one more peer should wait. Links that wait for our grants do not count: two crowded
  /// endpoints would otherwise wait for each other.
  bool scarce() const { return pool_.lent() > commons_.grants.waiting() + commons_.options.most_waiters / 4; }
  /// Whether a packet from this peer may be taken in. When far too many links are lent, new ones are lent at a fixed
  /// rate and other packets are dropped: not none, since dead peers may be holding the rest.
  bool admits(PeerIndex peer, Time now) {
    return pool_.lent() <= commons_.options.most_waiters * 9 / 8 || commons_.sessions[peer].link != nullptr ||
           beyond_limit_.allows(now);
  }
  /// Sets the link's streams to where its session stands.
  void rewind(Link& link, Time now);
  /// Whether the link has nothing unfinished.
  static bool idle(const Link& link);
  /// Takes the link back if it has been idle for long enough. Returns whether it did.
  bool reclaim(Link& link, Time now);

  /// Makes sure that the link comes up by the earliest of its deadlines.
  void arm(Link& link, Time now);
  Link* next_due(Time now);
  Time next_deadline() const { return doomed_.empty() ? timers_.next_deadline() : Time{}; }

  /// Stops a session's traffic now, and leaves ending it to `next_doomed`'s caller. Safe from within the client.
  void doom(PeerIndex peer, Errc reason);
  std::optional<PeerIndex> next_doomed();
  /// Ends the session or the attempt at one, and tells the client.
  void end_session(PeerIndex peer, Errc reason);

  /// Calls `visit(link)` for each link that is lent.
  template <class Visit>
  void for_each(Visit visit) {
    pool_.for_each([&](Link& link) {
      if (link.session != nullptr) visit(link);
    });
  }

 private:
  Time reclaim_at(const Link& link) const;
  void give_back(Link& link);

  Commons& commons_;
  Pool<Link> pool_;
  TimerHeap<PeerIndex> timers_;
  std::vector<PeerIndex> doomed_;
  RateLimit beyond_limit_{std::chrono::microseconds(50), 64};
};

}  // namespace sennit::reliable
