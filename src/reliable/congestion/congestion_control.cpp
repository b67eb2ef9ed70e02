#include "reliable/congestion/congestion_control.hpp"

#include <utility>

namespace sennit::reliable {
namespace {

// Packets that took this much longer than they could have met a queue.
constexpr Duration kQueueDelay = std::chrono::microseconds(50);
// Hundreds of times what a fast port's queue holds. See journal/collapse.md.
constexpr Duration kCollapsedQueue = std::chrono::milliseconds(50);
// A queue that overflows cannot grow, so with loss a far shorter one shows overload.
constexpr Duration kLongFullQueue = kCollapsedQueue / 10;
constexpr int kJittersInRtt = 4;  // On a long path, so small a part of the round trip need be no queue of ours.
constexpr double kRunsRemembered = 16;
// A sender that loses its core makes a whole burst late. As in CoDel (RFC 8289), a queue stands if it lasts this long.
constexpr Duration kStandingTime = std::chrono::milliseconds(100);

/// The packets that a run has probably lost beyond those that are `missing`. Lone and small packets seldom meet a
/// queue, so heavy random loss would seem lighter than it is if their losses were counted short.
double hidden_losses(const CongestionSample& sample, double random_loss) {
  // A gap that no new data follows is mostly one lone packet.
  const double further_in_gap = sample.leading != 0 ? random_loss / (1 - random_loss) : 0;
  return static_cast<double>(sample.repaired_tails) + static_cast<double>(sample.short_gaps) * further_in_gap;
}

}  // namespace

void CongestionControl::doubt_random_loss(const CongestionSample& sample, Time now) {
  if (baseline_ - sample.min_rtt > kQueueDelay / 2) {
    // What seemed to be an empty queue was not, so its losses need not have been random.
    baseline_ = sample.min_rtt;
    classifier_ = {};
  }
  if (!sample.queueing_delay || sample.local) return;
  // Sessions that began in a long queue take it for part of their path, and its drops for chance. The others see it.
  const bool waited_long = *sample.queueing_delay > std::max(kLongFullQueue, sample.path_rtt / kJittersInRtt);
  share_of_long_waits_ += ((waited_long ? 1 : 0) - share_of_long_waits_) / kRunsRemembered;
  long_waits_since_ = share_of_long_waits_ > 0.5 ? std::min(long_waits_since_, now) : kNever;
  if (long_waits_since_ <= now - kStandingTime && classifier_.heavy_loss()) classifier_ = {};
}

bool CongestionControl::on_arrival(const CongestionSample& sample, bool incast, bool& suspects_overflow, Time now) {
  doubt_random_loss(sample, now);
  const bool draining = probe_rtt_.draining(classifier_.heavy_loss(), sample.min_rtt, now);
  // The loss has outlasted a drain, so it is random. It ended slow start only because that was not yet known.
  if (cwnd_.draining() && !draining && classifier_.heavy_loss() && !std::exchange(loss_proved_random_, true))
    cwnd_.restart_slow_start();
  cwnd_.set_draining(draining);

  const Duration waited = sample.queueing_delay.value_or(Duration::zero());
  const bool is_reduced = static_cast<double>(cwnd_.window()) < kInitialWindow;
  const bool is_jitter = lasting_loss_.observe(sample, is_reduced, now) && waited <= kLongFullQueue;
  const bool met_queue = waited > sample.noticeable_delay() && !is_jitter;
  // Granted bytes count as in flight while their sender waits for its core, so the window must cover that wait too. A
  // queue that is short beside it shows no bottleneck.
  const bool at_bottleneck = met_queue && *sample.queueing_delay > sample.lag / kQueuesInLag;
  // The senders of an incast share one queue, so a newcomer whose delay is not yet known meets what the last one met.
  if (sample.queueing_delay || !incast) queue_stands_ = at_bottleneck;
  cwnd_.on_arrival(sample.local);
  if (sample.new_bytes != 0) cwnd_.on_delivery(sample.new_bytes, queue_stands_, incast);
  cwnd_.on_loss(sample.missing);
  if (waited > kCollapsedQueue) cwnd_.on_long_queue(sample.new_bytes);
  saw_overload_ |= waited > (sample.missing != 0 ? kLongFullQueue : kCollapsedQueue);
  const bool overflowed = sample.filled_gap && std::exchange(suspects_overflow, false);
  const bool may_have_met_queue =
      met_queue || (sample.met_common_queue && !is_jitter) || (incast && !sample.queueing_delay);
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
