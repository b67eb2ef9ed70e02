#include "fabric/progress/biased_lock.hpp"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace sennit::fabric {
namespace {

using namespace std::chrono_literals;

TEST(BiasedLock, ExcludesWhileTheBiasIsGrantedAndRevoked) {
  BiasedLock lock;
  std::uint64_t count = 0, own_turns = 0;
  std::atomic<int> intruders_left = 3;
  std::vector<std::jthread> intruders(intruders_left);
  for (std::jthread& intruder : intruders) {
    intruder = std::jthread([&] {
      for (int i = 0; i < 1'000; ++i) {
        std::this_thread::sleep_for(100us);
        const std::scoped_lock locked(lock);
        const std::uint64_t seen = count;
        std::this_thread::yield();
        count = seen + 1;
      }
      --intruders_left;
    });
  }
  for (; intruders_left != 0; ++own_turns) {
    const std::scoped_lock locked(lock);
    ++count;
  }
  intruders.clear();
  EXPECT_EQ(count, own_turns + 3'000);
}

TEST(BiasedLock, AThreadThatKeepsComingBackCannotKeepAnotherOut) {
  BiasedLock lock;
  for (int i = 0; i < 10'000; ++i) const std::scoped_lock locked(lock);  // So the other thread never gets the bias.
  std::atomic<int> turns = 0;
  const std::jthread busy([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++turns) {
      const std::scoped_lock locked(lock);
      std::this_thread::sleep_for(5ms);
    }
  });
  for (int visit = 0; visit < 20; ++visit) {
    for (const int left_at = turns; turns == left_at;) std::this_thread::sleep_for(1ms);
    const int came_at = turns;
    const std::scoped_lock locked(lock);
    ASSERT_LT(turns - came_at, 100);
  }
}

TEST(BiasedLock, AHolderCanLetAWaitingThreadInWithoutUnlocking) {
  for (const int streak : {0, 10'000}) {
    BiasedLock lock;
    for (int i = 0; i < streak; ++i) const std::scoped_lock locked(lock);
    bool visited = false;
    lock.lock();
    const std::jthread other_thread([&] {
      const std::scoped_lock locked(lock);
      visited = true;
    });
    while (!visited) lock.let_others_in();
    lock.unlock();
  }
}

}  // namespace
}  // namespace sennit::fabric
