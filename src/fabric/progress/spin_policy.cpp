#include "fabric/progress/spin_policy.hpp"

#include <sys/resource.h>
#include <cstdlib>
#include <ctime>

namespace sennit::fabric {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOfferTaken = 4us;
constexpr int kMostFruitlessOffers = 16;
constexpr int kPauses = 32;

}  // namespace

SpinPolicy::Step SpinPolicy::next_step(Time now) const {
  if (now >= spin_until_ || fruitless_offers_ >= kMostFruitlessOffers) return Step::sleep;
  return waking_step(now);
}

SpinPolicy::Step SpinPolicy::waking_step(Time now) const {
  if (shared_ || now >= next_offer_) return Step::offer_core;
  return now - quiet_since_ < kRelaxAfter ? Step::spin : Step::relax;
}

void SpinPolicy::offered_core(Time from, Time now) {
  next_offer_ = now + kOfferInterval;
  next_look_for_naps_ = now + kNapInterval;
  last_offer_ = now - from;
  shared_ = now - from >= kOfferTaken;
  fruitless_offers_ = shared_ ? std::min(fruitless_offers_ + 1, kMostFruitlessOffers) : 0;
}

bool SpinPolicy::thread_has_slept() {
  thread_local long sleeps = 0;
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return std::exchange(sleeps, usage.ru_nvcsw) != usage.ru_nvcsw;
}

bool SpinPolicy::thread_is_idle(Time now) {
  thread_local Time looked{};
  thread_local Duration ran{};
  timespec c{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &c);
  const Duration total = std::chrono::seconds(c.tv_sec) + Duration(c.tv_nsec);
  return (total - std::exchange(ran, total)) * 16 < now - std::exchange(looked, now);
}

Duration SpinPolicy::nap_after_offer(Time now, Time busy_until) {
  static const int k = getenv("K") ? atoi(getenv("K")) : 0;
  if (last_offer_ < kNapInterval || now < busy_until + kLongestSpin || !(idle_ || thread_is_idle(now))) return {};
  idle_ = false;
  return k * last_offer_;
}

void SpinPolicy::relax() {
  for (int i = 0; i < kPauses; ++i) pause();
}

}  // namespace sennit::fabric
