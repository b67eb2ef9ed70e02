#include "reliable/congestion/congestion_control.hpp"

#include <utility>

#include <cstdlib>
#include <cstring>
#define X(c) ([]{static const bool v = getenv("X") && strchr(getenv("X"), c); return v;}())
namespace sennit::reliable {
namespace {

// Packets that took this much longer than they could have met a queue.
constexpr Duration kQueueDelay = std::chrono::microseconds(50);
// Hundreds of times what a fast port's queue holds. See journal/collapse.md.
constexpr Duration kLongQueue = std::chrono::milliseconds(50);
// A queue that overflows cannot grow, so with loss a far shorter one shows overload.
constexpr Duration kLongFullQueue = kLongQueue / 10;

/// The packets that a run has probably lost beyond those that are `missing`. Lone and small packets seldom meet a
/// queue, so heavy random loss would seem lighter than it is if their losses were counted short.
double hidden_losses(const CongestionSample& sample, double random_loss) {
  // A gap that no new data follows is mostly one lone packet.
  const double further_in_gap = sample.leading != 0 ? random_loss / (1 - random_loss) : 0;
  return static_cast<double>(sample.repaired_tails) + static_cast<double>(sample.short_gaps) * further_in_gap;
}

}  // namespace

bool CongestionControl::on_arrival(const CongestionSample& sample, bool incast, bool& suspects_overflow, Time now) {
  if (baseline_ - sample.min_rtt > kQueueDelay / 2) {
    // What seemed to be an empty queue was not, so its losses need not have been random.
    baseline_ = sample.min_rtt;
    classifier_ = {};
  }
  const bool draining = probe_rtt_.draining(classifier_.heavy_loss(), sample.min_rtt, now);
  // The loss has outlasted a drain, so it is random. It ended slow start only because that was not yet known.
  if (cwnd_.draining() && !draining && classifier_.heavy_loss() && !std::exchange(loss_proved_random_, true))
    cwnd_.restart_slow_start();
  cwnd_.set_draining(draining);

  const Duration waited = sample.queueing_delay.value_or(Duration::zero());
  if (sample.queueing_delay && !sample.local) mean_wait_ += (std::min(waited, X('c') ? 2 * kLongFullQueue : kForever) - mean_wait_) / 16;
  if (sample.queueing_delay && !sample.local) share_ += ((waited > std::max(kLongFullQueue, sample.path_rtt / (X('4') ? 4 : 1)) ? 1 : 0) - share_) / 16;
  if (X('r') && share_ > 0.5 && classifier_.heavy_loss()) classifier_ = {};
  const bool is_reduced = static_cast<double>(cwnd_.window()) < kInitialWindow;
  const bool is_jitter = lasting_loss_.observe(sample, is_reduced, now) && waited <= kLongFullQueue && !X('j');
  const bool met_queue = waited > sample.noticeable_delay() && !is_jitter;
  // Granted bytes count as in flight while their sender waits for its core, so the window must cover that wait too. A
  // queue that is short beside it shows no bottleneck.
  const bool at_bottleneck = met_queue && *sample.queueing_delay > sample.lag / kQueuesInLag;
  // The senders of an incast share one queue, so a newcomer whose delay is not yet known meets what the last one met.
  if (sample.queueing_delay || !incast) queue_stands_ = at_bottleneck;
  cwnd_.on_arrival(sample.local);
  if (sample.new_bytes != 0) cwnd_.on_delivery(sample.new_bytes, queue_stands_, incast);
  cwnd_.on_loss(sample.missing);
  if (waited > kLongQueue) cwnd_.on_long_queue(sample.new_bytes);
  saw_overload_ |= waited > (sample.missing != 0 ? kLongFullQueue : kLongQueue);
  const bool overflowed = sample.filled_gap && std::exchange(suspects_overflow, false);
  const bool may_have_met_queue =
      X('n') || (X('g') && share_ > 0.5) || (X('u') && !sample.queueing_delay) || (X('e') && mean_wait_ > kLongFullQueue) || met_queue || (sample.met_common_queue && !is_jitter) || (incast && !sample.queueing_delay);
  auto missing = static_cast<double>(sample.missing);
  if (classifier_.heavy_loss()) missing += hidden_losses(sample, random_loss());
  suspects_overflow |= classifier_.observe(sample.leading, missing, sample.longest_gap, may_have_met_queue, incast);
  misjudged_loss_ = classifier_.take_jump();
  if (misjudged_loss_) cwnd_.restart_slow_start();
  saw_congestion_ = overflowed || sample.ecn_marked;
  return saw_congestion_ && cwnd_.on_congestion();
}

void CongestionControl::forget_losses() {
  if (classifier_.heavy_loss()) {
    classifier_ = {};
    probe_rtt_ = {};
  }
  cwnd_.restart_slow_start();
}

}  // namespace sennit::reliable
