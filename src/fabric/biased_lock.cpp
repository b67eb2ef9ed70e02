#include "fabric/biased_lock.hpp"

#include <linux/futex.h>
#include <linux/membarrier.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "fabric/helper_thread.hpp"

namespace sennit::fabric {
namespace {

// A withdrawal costs a few microseconds, about what this many turns through the mutex cost.
constexpr std::uint32_t kStreakForPrivilege = 256;
// Holders let others in within microseconds, and a sleep costs tens of them.
constexpr int kTriesBeforeSleeping = 64;

}  // namespace

BiasedLock::BiasedLock() : can_bias_(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0) == 0) {}

void BiasedLock::lock_mutex() {
  if (!mutex_.try_lock()) {
    ++contenders_;
    int tries = 0;
    while (++tries < kTriesBeforeSleeping && !mutex_.try_lock()) sched_yield();
    if (tries == kTriesBeforeSleeping) mutex_.lock();
    --contenders_;
  }
  if (privileged_.load(std::memory_order_relaxed)) withdraw_privilege();
  mutex_held_ = true;
  turns_.store(turns_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  count_streak();
}

void BiasedLock::withdraw_privilege() {
  ++contenders_;
  withdrawing_ = true;
  privileged_ = false;
  syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0);
  while (favourite_inside_.load(std::memory_order_acquire) != 0) {
    syscall(SYS_futex, &favourite_inside_, FUTEX_WAIT_PRIVATE, 1, nullptr);
  }
  withdrawing_ = false;
  --contenders_;
}

void BiasedLock::wake_withdrawer() {
  if (withdrawing_) syscall(SYS_futex, &favourite_inside_, FUTEX_WAKE_PRIVATE, 1);
}

void BiasedLock::count_streak() {
  void* const self = __builtin_thread_pointer();
  streak_ = self == last_holder_ ? streak_ + 1 : 1;
  last_holder_ = self;
  if (streak_ < kStreakForPrivilege || !can_bias_ || HelperThread::is_current()) return;
  if (favourite_.load(std::memory_order_relaxed) == nullptr) favourite_ = self;
  if (favourite_.load(std::memory_order_relaxed) == self) privileged_ = true;
}

void BiasedLock::step_aside() {
  const std::uint32_t turn = turns_;
  unlock();
  while (turns_ == turn) sched_yield();
  lock();
}

}  // namespace sennit::fabric
