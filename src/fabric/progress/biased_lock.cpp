#include "base/trial.hpp"
#include "fabric/progress/biased_lock.hpp"

#include <linux/futex.h>
#include <linux/membarrier.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "base/at_exit.hpp"
#include "fabric/progress/progress_thread.hpp"

namespace sennit::fabric {
namespace {

// A withdrawal costs a few microseconds, about what this many turns through the mutex cost.
constexpr std::uint32_t kStreakForBias = 256;
// A running holder lets others in within microseconds, and a sleep costs tens of them. Yielding instead of sleeping
// costs far more where cores are short: see journal/progress.md.
constexpr Duration kSpinBeforeSleeping = std::chrono::microseconds(10);
// A progress thread ends its pass first. A caller that slept meanwhile would lose its core, and its cache with that.
constexpr Duration kLongestPass = std::chrono::microseconds(500);
// Long beside the sleep that stepping aside costs, and short beside a peer's deadline.
constexpr Duration kLongestOvertaking = std::chrono::milliseconds(10);

template <class Condition>
bool comes_soon(Condition condition) {
  for (const Time end = now() + kSpinBeforeSleeping; !condition();) {
    if (now() > end) return false;
  }
  return true;
}

void sleep_while(std::atomic<std::uint32_t>& word, std::uint32_t value) {
  const auto changed = [&] { return word.load(std::memory_order_acquire) != value; };
  if (comes_soon(changed)) return;
  while (!changed()) syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, value, nullptr);
}

void wake_sleepers(std::atomic<std::uint32_t>& word) { syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, INT_MAX); }

}  // namespace

BiasedLock::BiasedLock() : can_bias_(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0) == 0) {}

void BiasedLock::lock_mutex() {
  watch_this_thread_for_exit();  // Every thread that uses the library comes this way at first.
  if (!mutex_.try_lock()) {
    ++contenders_;
    if (!spin_for_mutex()) mutex_.lock();
    --contenders_;
  }
  if (biased_.load(std::memory_order_relaxed)) revoke_bias();
  mutex_held_.store(true, std::memory_order_relaxed);
  turns_.store(turns_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  if (std::exchange(stepped_aside_, false)) wake_sleepers(turns_);
  progress_core_.store(ProgressThread::is_current() ? sched_getcpu() : -1, std::memory_order_relaxed);
  count_streak();
  if (has_overtaken_for_long()) step_aside();
}

bool BiasedLock::spin_for_mutex() {
  for (const Time end = now() + kLongestPass; !comes_soon([this] { return mutex_.try_lock(); });) {
    const int core = progress_core_.load(std::memory_order_relaxed);
    if (core < 0 || core == sched_getcpu() || now() > end) return false;
  }
  return true;
}

void BiasedLock::revoke_bias() {
  ++contenders_;
  revoking_ = true;
  biased_ = false;
  syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0);
  sleep_while(owner_inside_, 1);
  revoking_ = false;
  --contenders_;
}

void BiasedLock::wake_revoker() {
  if (revoking_) wake_sleepers(owner_inside_);
}

void BiasedLock::count_streak() {
  void* const self = __builtin_thread_pointer();
  streak_ = self == last_holder_ ? streak_ + 1 : 1;
  last_holder_ = self;
  if (trial::on(4) || streak_ < kStreakForBias || !can_bias_ || ProgressThread::is_current()) return;
  if (bias_owner_.load(std::memory_order_relaxed) == nullptr) bias_owner_ = self;
  if (bias_owner_.load(std::memory_order_relaxed) == self) biased_ = true;
}

// A thread that unlocks and locks again at once has the mutex back before the one that it woke can run.
bool BiasedLock::has_overtaken_for_long() {
  if (streak_ == 1 || contenders_.load(std::memory_order_relaxed) == 0) {
    overtaking_since_ = kNever;
    return false;
  }
  const Time present = now();
  overtaking_since_ = std::min(overtaking_since_, present);
  return present - overtaking_since_ > kLongestOvertaking;
}

void BiasedLock::step_aside() {
  const std::uint32_t turn = turns_;
  stepped_aside_ = true;
  unlock();
  sleep_while(turns_, turn);
  lock();
}

}  // namespace sennit::fabric
