#pragma once

#include "base/assert.hpp"
#include "reliable/session/active_session.hpp"

namespace sennit::reliable {

/// Which active sessions have something to send. Small things go first; active sessions with bulk take turns, a burst
/// each.
class ReadyList {
 public:
  /// Queues the session for a quick turn, since it may have something new to send.
  void mark_ready(ActiveSession& active) {
    if (active.held_) drop_quick(active);
    if (active.quick_hook_.linked()) return;
    quick_.push_back(active);
    ++small_;
  }
  /// Queues the session ahead of all others. It is for keepalives and their answers, which must not wait
  /// behind thousands.
  void mark_first(ActiveSession& active) {
    drop_quick(active);
    quick_.push_front(active);
    ++small_;
  }
  void hold(ActiveSession& active) {
    SENNIT_ASSERT(!active.quick_hook_.linked());
    active.held_ = true;
    held_.push_back(active);
    ++small_;
  }
  void add_bulk(ActiveSession& active) {
    if (active.bulk_hook_.linked()) return;
    bulk_.push_back(active);
    ++large_;
  }
  void release_held() {
    while (!held_.empty()) mark_ready(*held_.front());
  }
  void forget(ActiveSession& active) {
    drop_quick(active);
    if (active.bulk_hook_.linked()) drop_bulk(active);
  }

  ActiveSession* next_quick() {
    ActiveSession* active = quick_.front();
    if (active) drop_quick(*active);
    return active;
  }
  ActiveSession* next_bulk() {
    ActiveSession* active = bulk_.front();
    if (active) drop_bulk(*active);
    return active;
  }
  const ActiveSession* first_bulk() const { return bulk_.front(); }
  static const ActiveSession* bulk_after(const ActiveSession& active) { return active.bulk_hook_.next; }
  const ActiveSession* first_held() const { return held_.front(); }
  /// Whether the active session would get the next turn for bulk.
  bool is_next(const ActiveSession& active) const { return bulk_.empty() || bulk_.front() == &active; }
  /// How many sessions are queued for a quick turn or are holding an ACK. `large` counts those queued for bulk.
  std::size_t small() const { return small_; }
  std::size_t large() const { return large_; }
  bool has_quick() const { return !quick_.empty(); }
  bool has_bulk() const { return !bulk_.empty(); }
  bool empty() const { return small_ + large_ == 0; }
  static bool lists(const ActiveSession& active) { return active.quick_hook_.linked() || active.bulk_hook_.linked(); }

 private:
  void drop_quick(ActiveSession& active) {
    if (!active.quick_hook_.linked()) return;
    SENNIT_ASSERT(small_ != 0);
    (active.held_ ? held_ : quick_).remove(active);
    active.held_ = false;
    --small_;
  }
  void drop_bulk(ActiveSession& active) {
    SENNIT_ASSERT(large_ != 0);
    bulk_.remove(active);
    --large_;
  }

  IntrusiveList<ActiveSession, &ActiveSession::quick_hook_> quick_;
  IntrusiveList<ActiveSession, &ActiveSession::quick_hook_> held_;
  IntrusiveList<ActiveSession, &ActiveSession::bulk_hook_> bulk_;
  std::size_t small_ = 0, large_ = 0;
};

}  // namespace sennit::reliable
