#include "fabric/spin_policy.hpp"

#include <sched.h>
#include <sys/resource.h>

namespace sennit::fabric {
namespace {

// One taken offer may be a kernel thread's errand. Each further one lengthens the respite; each refusal shortens it.
constexpr Duration kShortestRespite = std::chrono::microseconds(100);
constexpr Duration kLongestRespite = std::chrono::milliseconds(50);

long times_displaced() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

}  // namespace

void SpinPolicy::offered_core(Time now, bool taken) {
  next_offer_ = now + kOfferInterval;
  if (taken) crowded_until_ = now + respite_;
  respite_ = taken ? std::clamp(respite_ * 4, kShortestRespite, kLongestRespite) : respite_ * 3 / 4;
}

bool SpinPolicy::offer_core() {
  const long before = times_displaced();
  sched_yield();
  return times_displaced() != before;
}

}  // namespace sennit::fabric
