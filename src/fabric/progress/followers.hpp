// The threads that sleep in a wait while another makes the passes.
//
// Asking every follower's predicate after each pass would make each idle thread slow all the others down. So a follower
// names the objects that its predicate reads, and is asked only after one of them has changed, as with the kernel's
// wait queues. One that names none is asked every time. Everything here needs the domain's lock.
#pragma once

#include <condition_variable>
#include <span>

#include "base/intrusive_list.hpp"
#include "fabric/progress/biased_lock.hpp"
#include "fabric/progress/wait_queue.hpp"

namespace sennit::fabric {

/// A borrowed predicate: whether a caller has what it came for. It is asked under the lock, by any thread.
class WaitPredicate {
 public:
  template <class Predicate>
  WaitPredicate(const Predicate& predicate)
      : predicate_(&predicate), ask_([](const void* self) { return (*static_cast<const Predicate*>(self))(); }) {}

  bool met() const { return ask_(predicate_); }

 private:
  const void* predicate_;
  bool (*ask_)(const void*);
};

class Followers;

struct Follower {
  Followers& among;
  WaitPredicate predicate;
  Time long_after;      ///< From when its wait counts as long.
  bool queued = false;  ///< Whether it is in the wait queue of everything that its predicate reads.
  std::condition_variable_any turn{};
  ListHook<Follower> all_hook{}, heir_hook{}, ask_hook{};
};

class Followers {
 public:
  /// Sleeps without the lock until `wake` chooses this thread, or the deadline passes. It may return for no reason.
  /// An heir is also woken to succeed a leader that has left.
  void follow(BiasedLock& lock, WaitPredicate predicate, std::span<WaitQueue* const> queues, Time deadline,
              Time long_after, bool is_heir);
  /// Whether `wake` may have anything to do.
  bool need_waking() const { return !to_ask_.empty() || !heirs_.empty(); }
  /// Wakes those whose predicates are met, and an heir if the leader's post is vacant.
  void wake(bool post_vacant);
  void wake_all();
  bool empty() const { return all_.empty(); }
  /// Whether the latest heir has not yet waited long.
  bool has_recent_heir(Time now) const { return !heirs_.empty() && now < heirs_.back()->long_after; }

 private:
  friend WaitQueue;

  IntrusiveList<Follower, &Follower::all_hook> all_;
  IntrusiveList<Follower, &Follower::heir_hook> heirs_;
  IntrusiveList<Follower, &Follower::ask_hook> to_ask_;
};

}  // namespace sennit::fabric
