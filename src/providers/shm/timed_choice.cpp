#include "providers/shm/timed_choice.hpp"

#include <algorithm>
#include <limits>
#include <utility>

namespace sennit::shm {
namespace {

// After a change of winner the loser is soon tried again, in case it was measured at a bad moment. Each trial that it
// loses doubles the gap. The gap is counted in the bytes of a trial, and is longer if a trial is over twice as slow.
constexpr std::uint8_t kShortestTrialGap = 2, kLongestTrialGap = 64;
constexpr float kMostSlowdown = 4;

}  // namespace

void TimedChoice::observe(bool by_second, std::size_t bytes, Duration took) {
  if (by_second != is_second_) return;  // It was sent before the last switch.
  sampled_bytes_ += static_cast<float>(bytes);
  samples_[count_++] = static_cast<float>(took.count()) / static_cast<float>(bytes);
  if (count_ == kSamples) decide();
}

void TimedChoice::decide() {
  const auto median = samples_.begin() + kSamples / 2;
  std::ranges::nth_element(samples_, median);
  Measurement& current = measurements_[is_second_];
  const Measurement& other = measurements_[!is_second_];
  current = {*median, std::exchange(sampled_bytes_, 0)};
  count_ = 0;
  bytes_since_switch_ += current.bytes;

  const bool losing = other.ns_per_byte < current.ns_per_byte;
  const bool was_trial = std::exchange(on_trial_, false);
  if (was_trial && losing) {
    trial_gap_ = std::clamp<std::uint8_t>(2 * trial_gap_, kShortestTrialGap, kLongestTrialGap);
  } else if (was_trial || losing) {
    trial_gap_ = kShortestTrialGap;
  }
  if (!losing) {
    const float slowdown = other.ns_per_byte / std::max(current.ns_per_byte, std::numeric_limits<float>::min()) - 1;
    on_trial_ = bytes_since_switch_ >= other.bytes * trial_gap_ * std::clamp(slowdown, 1.0F, kMostSlowdown);
    if (!on_trial_) return;
  }
  is_second_ = !is_second_;
  bytes_since_switch_ = 0;
}

}  // namespace sennit::shm
