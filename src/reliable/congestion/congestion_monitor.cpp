#include "reliable/congestion/congestion_monitor.hpp"

namespace sennit::reliable {

void CongestionMonitor::observe(ActiveSession& active, CongestionSample& sample, wire::Timestamp sent, Time arrived,
                                bool incast, Time now) {
  QueueingDelay& queueing_delay = active.session->queueing_delay;
  const auto rtt = active.out.take_sample();
  if (rtt && incast) queueing_delay.presume_min_rtt(network_.min_rtt());
  const Duration delay = queueing_delay.measure(sent, arrived, rtt);
  if (queueing_delay.has_rtt() && !sample.local && active.in.age_behind_newest(sent) == Duration::zero())
    queues_.saw(active.address->ip, std::max(delay, sample.burst_delay), now);
  // A process that is behind needs a window that covers its own wait for a core, and a queue that is short beside that
  // wait is no bottleneck. But its socket is one, once data there holds the keepalives up.
  if (read_lag_.is_bottleneck(arrived, now)) {
    sample.queueing_delay = now - arrived;
  } else if (queueing_delay.has_rtt()) {
    sample.queueing_delay = std::max(delay - read_lag_.at(now) / kQueuesInLag, Duration::zero());
  }
  sample.lag = network_.wait_for_cores();
  sample.min_rtt = network_.min_rtt();
  if (sample.ecn_marked) statistics_.packets_ecn_marked += sample.packets;
  if (control_.on_arrival(sample, incast, active.in.suspects_overflow, now)) {
    ++statistics_.cwnd_reductions;
    tracer_.trace(TraceEvent::cwnd_reduction, active.peer);
  }
  network_.set_random_loss(control_.random_loss());
}

}  // namespace sennit::reliable
