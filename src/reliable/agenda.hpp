#pragma once

#include "reliable/link.hpp"

namespace sennit::reliable {

/// Which links have something to send. Small things go first; links with bulk take turns, a burst each.
class Agenda {
 public:
  /// The link may have something new.
  void look_at(Link& link) {
    if (link.held) drop_quick(link);
    if (!link.quick_hook.linked()) quick_.push_back(link);
  }
  void hold(Link& link) {
    link.held = true;
    held_.push_back(link);
  }
  void add_bulk(Link& link) {
    if (!link.bulk_hook.linked()) bulk_.push_back(link);
  }
  void release_held() {
    while (!held_.empty()) look_at(*held_.front());
  }
  void forget(Link& link) {
    drop_quick(link);
    if (link.bulk_hook.linked()) bulk_.remove(link);
  }

  Link* next_quick() { return quick_.pop_front(); }
  Link* next_bulk() { return bulk_.pop_front(); }
  const Link* first_held() const { return held_.front(); }
  /// Whether the link would get the next turn for bulk.
  bool is_next(const Link& link) const { return bulk_.empty() || bulk_.front() == &link; }
  bool has_bulk() const { return !bulk_.empty(); }
  bool has_work() const { return !quick_.empty() || !bulk_.empty(); }
  static bool lists(const Link& link) { return link.quick_hook.linked() || link.bulk_hook.linked(); }

 private:
  void drop_quick(Link& link) {
    if (link.quick_hook.linked()) (link.held ? held_ : quick_).remove(link);
    link.held = false;
  }

  IntrusiveList<Link, &Link::quick_hook> quick_;
  IntrusiveList<Link, &Link::quick_hook> held_;
  IntrusiveList<Link, &Link::bulk_hook> bulk_;
};

}  // namespace sennit::reliable
