#include "fabric/progress/followers.hpp"

#include <utility>
#include <vector>

#include "base/try_allocating.hpp"
#include "base/uncancelable.hpp"

namespace sennit::fabric {

[[gnu::noinline]] void WaitQueue::mark_followers() {
  for (const Entry* entry = entries_.front(); entry != nullptr; entry = entry->hook.next) {
    Follower& follower = *entry->follower;
    if (!follower.ask_hook.linked()) follower.among.to_ask_.push_back(follower);
  }
}

void Followers::follow(BiasedLock& lock, WaitPredicate predicate, std::span<WaitQueue* const> queues, Time deadline,
                       Time long_after, bool is_heir) {
  const Uncancelable uncancelable;
  Follower self{*this, predicate, long_after};
  std::vector<WaitQueue::Entry> entries;
  self.queued = !queues.empty() && try_allocating([&] { entries.resize(queues.size(), {&self, {}}); });
  for (std::size_t i = 0; i < entries.size(); ++i) queues[i]->entries_.push_back(entries[i]);
  all_.push_back(self);
  if (is_heir) heirs_.push_back(self);
  if (!self.queued) to_ask_.push_back(self);
  if (deadline == kNever) {
    self.turn.wait(lock);
  } else {
    self.turn.wait_until(lock, deadline);
  }
  if (self.ask_hook.linked()) to_ask_.remove(self);
  if (self.heir_hook.linked()) heirs_.remove(self);
  all_.remove(self);
  for (std::size_t i = 0; i < entries.size(); ++i) queues[i]->entries_.remove(entries[i]);
}

void Followers::wake(bool post_vacant) {
  for (Follower* next = to_ask_.front(); next != nullptr;) {
    Follower& follower = *std::exchange(next, next->ask_hook.next);
    const bool met = follower.predicate.met();
    if (met || follower.queued) to_ask_.remove(follower);
    if (!met) continue;
    if (follower.heir_hook.linked()) heirs_.remove(follower);
    follower.turn.notify_one();
  }
  if (post_vacant && !heirs_.empty()) heirs_.front()->turn.notify_one();
}

void Followers::wake_all() {
  for (Follower* follower = all_.front(); follower != nullptr; follower = follower->all_hook.next)
    follower->turn.notify_one();
}

}  // namespace sennit::fabric
