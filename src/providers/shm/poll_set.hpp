// Which sessions an endpoint polls, and when it notifies its peers. An idle session costs nothing on either count.
//
// A session with recent traffic, or that a receive has lately named, is active: every poll looks at its ring. One that
// stays idle is deactivated, and says so in its shared memory; from then on its peer raises its flag in our doorbell
// after each write. This is the switch between polling and interrupts that Linux's NAPI makes. A sleep deactivates all
// sessions, since their rings will have left the cache when it ends (journal/dense-steps.md).
//
// The invariant is that a written frame is either polled for or notified. Deactivating, or going to sleep, races with
// the peer's next write, and both sides settle that as in Dekker's algorithm: write, fence, read. But a fence after
// every message would wait for the ring's cache line to cross between cores. So a writer whose peer seems to be polling
// skips it, and checks again behind one fence for all sessions when it is next idle. See journal/shm-rings.md.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "providers/shm/session.hpp"

namespace sennit::shm {

/// A session with the state that the poll set keeps for it.
class PolledSession : public Session {
 public:
  using Session::Session;

 private:
  friend class PollSet;
  std::uint32_t idle_polls_ = 0;
  bool active_ = false;
  bool unconfirmed_ = false;
};

class PollSet {
 public:
  void activate(PolledSession& session) {
    session.set_polling(true);
    session.idle_polls_ = 0;
    if (session.active_) return;
    active_.push_back(&session);
    session.active_ = true;
  }
  /// Gives a new session the lowest free flag, and allocates all that the other methods will need for it.
  void add(PolledSession& session, Doorbell& doorbell);
  /// Removes a session that is about to be destroyed. It must not be called from within `poll`.
  void forget(PolledSession& session);
  [[gnu::noinline]] void activate_flagged(Doorbell& doorbell);

  /// Calls `serve(session)` for each active session that has news or can resume sending, and returns whether any had.
  /// Calls `on_pause(session)` once whenever one has had neither for a few polls.
  template <class Serve, class OnPause>
  bool poll(Serve serve, OnPause on_pause) {
    bool any = false;
    for (std::size_t i = 0; i < active_.size(); ++i) {
      PolledSession& session = *active_[i];
      if (has_work(session)) {
        session.idle_polls_ = 0;
        session.want_room(false);
        serve(session);
        any = true;
      } else if (++session.idle_polls_ == kPollsUntilIdle) {
        on_pause(session);
      } else if (session.idle_polls_ * active_.size() > kIdlePolls && deactivate(session)) [[unlikely]] {
        active_[i--] = active_.back();
        active_.pop_back();
      }
    }
    empty_polls_ = any ? 0 : empty_polls_ + 1;
    return any;
  }
  /// Whether the last few polls found nothing, so that the caller seems to be waiting and there is time to work ahead.
  bool idle() const { return empty_polls_ >= kPollsUntilIdle; }

  /// Makes sure that the peer notices a write to the session, or a read that it may be waiting for.
  void announce(PolledSession& session) {
    if (!session.peer_polling()) {
      std::atomic_thread_fence(std::memory_order_seq_cst);
      session.signal_if_owed();
    } else if (!session.unconfirmed_) {
      unconfirmed_.push_back(&session);
      session.unconfirmed_ = true;
    }
  }
  void confirm_announcements() {
    if (!unconfirmed_.empty()) confirm_all();
  }

  /// Announces the sleep, and returns false if there is work after all.
  bool prepare_to_sleep(Doorbell& doorbell);

 private:
  /// A session is deactivated once its idle polls, times the number of active sessions, exceed this.
  static constexpr std::size_t kIdlePolls = 16384;
  /// How many fruitless polls in a row count as idle. A caller that empties its completion queue makes one or two on
  /// its way to the next send.
  static constexpr std::uint32_t kPollsUntilIdle = 3;

  static bool has_work(PolledSession& session) {
    return session.has_news() || session.writer().resumable() || session.writer().unconfirmed().has_news();
  }
  [[gnu::noinline]] static bool deactivate(PolledSession& session);
  [[gnu::noinline]] void confirm_all();

  std::vector<PolledSession*> active_, unconfirmed_;
  /// All sessions, and null where one has ended. Each has the flag of its place, round and round.
  std::vector<PolledSession*> by_flag_;
  std::uint64_t empty_polls_ = 0;
};

}  // namespace sennit::shm
