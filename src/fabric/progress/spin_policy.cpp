#include "base/trial.hpp"
#include "fabric/progress/spin_policy.hpp"

#include <sys/resource.h>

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
  if (shared_ || now >= next_offer_ - (trial::on(25) ? 30us : 0us)) return Step::offer_core;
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
  for (int i = 0; i < (trial::on(7) ? 4 * kPauses : kPauses); ++i) pause();
}

}  // namespace sennit::fabric
