#pragma once

#include "base/intrusive_list.hpp"

namespace sennit::fabric {

struct Follower;

/// The followers whose predicates read one object. Use it only under the domain's lock.
class WaitQueue {
 public:
  /// Call when the object changes. Its followers' predicates are then asked before the lock is released.
  void changed() {
    if (!entries_.empty()) [[unlikely]] {
      mark_followers();
    }
  }

 private:
  friend class Followers;

  struct Entry {
    Follower* follower = nullptr;
    ListHook<Entry> hook;
  };

  void mark_followers();

  IntrusiveList<Entry, &Entry::hook> entries_;
};

}  // namespace sennit::fabric
