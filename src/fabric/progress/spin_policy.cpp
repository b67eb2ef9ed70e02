#include "fabric/progress/spin_policy.hpp"

#include <sys/resource.h>

#include "base/library_thread.hpp"

namespace sennit::fabric {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOfferTaken = 4us;
constexpr int kMostFruitlessOffers = 16;
constexpr int kPauses = 32;

}  // namespace

SpinPolicy::Step SpinPolicy::next_step(Time now) const {
  if (now >= spin_until_ || fruitless_offers_ >= kMostFruitlessOffers) return Step::sleep;
  const Step step = waking_step(now);
  return step == Step::offer_core && is_library_thread() ? Step::sleep : step;
}

SpinPolicy::Step SpinPolicy::waking_step(Time now) const {
  if (shared_ || now >= next_offer_) return Step::offer_core;
  return now - quiet_since_ < kRelaxAfter ? Step::spin : Step::relax;
}

void SpinPolicy::offered_core(Time from, Time now) {
  next_offer_ = now + kOfferInterval;
  next_look_for_naps_ = now + kNapInterval;
  shared_ = now - from >= kOfferTaken;
  fruitless_offers_ = shared_ ? std::min(fruitless_offers_ + 1, kMostFruitlessOffers) : 0;
}

bool SpinPolicy::thread_has_slept() {
  thread_local long sleeps = 0;
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return std::exchange(sleeps, usage.ru_nvcsw) != usage.ru_nvcsw;
}

void SpinPolicy::relax() {
  for (int i = 0; i < kPauses; ++i) pause();
}

}  // namespace sennit::fabric
