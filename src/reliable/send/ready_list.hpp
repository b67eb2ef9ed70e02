#pragma once

#include "reliable/session/active_session.hpp"

namespace sennit::reliable {

/// Which active sessions have something to send. Small things go first; active sessions with bulk take turns, a burst
/// each.
class ReadyList {
 public:
  /// The active session may have something new.
  void mark_ready(ActiveSession& active) {
    if (active.held) drop_quick(active);
    if (!active.quick_hook.linked()) quick_.push_back(active);
  }
  void hold(ActiveSession& active) {
    active.held = true;
    held_.push_back(active);
  }
  void add_bulk(ActiveSession& active) {
    if (!active.bulk_hook.linked()) bulk_.push_back(active);
  }
  void release_held() {
    while (!held_.empty()) mark_ready(*held_.front());
  }
  void forget(ActiveSession& active) {
    drop_quick(active);
    if (active.bulk_hook.linked()) bulk_.remove(active);
  }

  ActiveSession* next_quick() { return quick_.pop_front(); }
  ActiveSession* next_bulk() { return bulk_.pop_front(); }
  const ActiveSession* first_held() const { return held_.front(); }
  /// Whether the active session would get the next turn for bulk.
  bool is_next(const ActiveSession& active) const { return bulk_.empty() || bulk_.front() == &active; }
  bool has_bulk() const { return !bulk_.empty(); }
  bool has_work() const { return !quick_.empty() || !bulk_.empty(); }
  static bool lists(const ActiveSession& active) { return active.quick_hook.linked() || active.bulk_hook.linked(); }

 private:
  void drop_quick(ActiveSession& active) {
    if (active.quick_hook.linked()) (active.held ? held_ : quick_).remove(active);
    active.held = false;
  }

  IntrusiveList<ActiveSession, &ActiveSession::quick_hook> quick_;
  IntrusiveList<ActiveSession, &ActiveSession::quick_hook> held_;
  IntrusiveList<ActiveSession, &ActiveSession::bulk_hook> bulk_;
};

}  // namespace sennit::reliable
