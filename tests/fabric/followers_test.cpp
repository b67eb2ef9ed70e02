#include "fabric/progress/followers.hpp"

#include <gtest/gtest.h>

#include <array>
#include <thread>

namespace sennit::fabric {
namespace {

TEST(Followers, OneIsAskedOnlyAfterItsObjectHasChanged) {
  struct Waiter {
    WaitQueue queue;
    int asked = 0;
    bool follows = false, done = false;
  };
  BiasedLock lock;
  Followers followers;
  std::array<Waiter, 3> waiters;
  std::vector<std::jthread> threads;
  for (Waiter& waiter : waiters) {
    threads.emplace_back([&] {
      const std::scoped_lock locked(lock);
      const auto is_done = [&] { return ++waiter.asked, waiter.done; };
      waiter.follows = true;
      while (!waiter.done) followers.follow(lock, is_done, std::array{&waiter.queue}, kNever, kNever, true);
    });
    for (bool follows = false; !follows; std::this_thread::yield()) {
      const std::scoped_lock locked(lock);
      follows = waiter.follows;
    }
  }

  const std::scoped_lock locked(lock);
  waiters[1].queue.changed();
  for (int pass = 0; pass < 10; ++pass) followers.wake(false);
  EXPECT_EQ((std::array{waiters[0].asked, waiters[1].asked, waiters[2].asked}), (std::array{0, 1, 0}));
  for (Waiter& waiter : waiters) {
    waiter.done = true;
    waiter.queue.changed();
  }
  followers.wake(false);
}

}  // namespace
}  // namespace sennit::fabric
