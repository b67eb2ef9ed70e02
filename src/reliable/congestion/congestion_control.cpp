#include "reliable/congestion/congestion_control.hpp"

#include <algorithm>
#include <utility>

namespace sennit::reliable {
namespace {

// Packets that took this much longer than they could have met a queue. The packets of a burst also wait for each other.
constexpr Duration kQueueDelay = std::chrono::microseconds(50);
constexpr Duration kDelayPerPacket = std::chrono::microseconds(5);
constexpr int kSamplesInMean = 64;

}  // namespace

bool CongestionControl::on_arrival(const CongestionSample& sample, bool incast, bool& suspects_overflow) {
  using enum LossClassifier::Delay;
  const Duration delay = std::max(sample.queueing_delay - static_cast<int>(sample.packets) * kDelayPerPacket, {});
  const bool met_queue = delay > kQueueDelay;
  if (sample.new_bytes != 0) cwnd_.on_delivery(sample.new_bytes, met_queue, incast);
  const bool overflowed = sample.filled_gap && std::exchange(suspects_overflow, false);
  const bool reduced = (overflowed || sample.ecn_marked) && cwnd_.on_congestion();

  mean_delay_ += (delay - mean_delay_) / kSamplesInMean;
  const LossClassifier::Delay level = delay <= mean_delay_ / 2 ? low : met_queue ? queued : typical;
  suspects_overflow |= classifier_.observe(sample.leading, sample.missing, sample.longest_gap, level);
  return reduced;
}

}  // namespace sennit::reliable
