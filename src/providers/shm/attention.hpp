// Which sessions an endpoint polls, and when it signals its peers. Idle sessions cost nothing on either count.
//
// A session with recent traffic is hot: every pass looks at its ring. One that stays idle cools, and says so in its
// memory; from then on its peer raises a flag in our lobby. Each of those steps races with the peer's next write, and
// both sides settle it as Dekker did: write, fence, read. But a fence after every message would wait for the ring's
// cache line to cross between cores. So a peer that seems attentive is believed for the moment, and looked at again,
// behind one fence for all, when there is nothing better to do. See journal/shm-rings.md.
#pragma once

#include <algorithm>
#include <vector>

#include "providers/shm/link.hpp"

namespace sennit::shm {

/// A link that can be attended to.
class AttendedLink : public Link {
 public:
  using Link::Link;

 private:
  friend class Attention;
  std::uint32_t idle_polls_ = 0;
  bool hot_ = false;
  bool unconfirmed_ = false;
};

class Attention {
 public:
  void heat(AttendedLink& link) {
    link.set_polling(true);
    link.idle_polls_ = 0;
    if (link.hot_) return;
    hot_.push_back(&link);
    link.hot_ = true;
  }
  /// Before a link goes. Not from within `poll`.
  void forget(AttendedLink& link) {
    if (link.hot_) std::erase(hot_, &link);
    if (link.unconfirmed_) std::erase(unconfirmed_, &link);
  }

  /// Calls `serve(link)` for each hot link that has news or can resume sending, and returns whether any had.
  template <class Serve>
  bool poll(Serve serve) {
    bool any = false;
    for (std::size_t i = 0; i < hot_.size(); ++i) {
      AttendedLink& link = *hot_[i];
      if (has_work(link)) {
        link.idle_polls_ = 0;
        link.want_room(false);
        serve(link);
        any = true;
      } else if (++link.idle_polls_ * hot_.size() > kIdlePolls && cool(link)) [[unlikely]] {
        hot_[i--] = hot_.back();
        hot_.pop_back();
      }
    }
    return any;
  }

  /// After a write to the link, or a read that the peer may be waiting for.
  void announce(AttendedLink& link) {
    if (!link.peer_attentive()) {
      std::atomic_thread_fence(std::memory_order_seq_cst);
      link.signal_if_owed();
    } else if (!link.unconfirmed_) {
      unconfirmed_.push_back(&link);
      link.unconfirmed_ = true;
    }
  }
  void confirm_announcements();

  /// Announces the sleep, and returns false if there is work after all.
  bool prepare_to_sleep(Doorbell& doorbell);

 private:
  /// Idle links are polled this many times in all before they cool: the more there are, the sooner.
  static constexpr std::size_t kIdlePolls = 16384;

  static bool has_work(AttendedLink& link) { return link.has_news() || link.writer().resumable(); }
  static bool cool(AttendedLink& link);

  std::vector<AttendedLink*> hot_, unconfirmed_;
};

}  // namespace sennit::shm
