#include "reliable/congestion/congestion_monitor.hpp"

#include "reliable/congestion/xv.hpp"

namespace sennit::reliable {
namespace {

constexpr Duration kMinRttLifetime = std::chrono::seconds(10);  // As in BBR.

}  // namespace

void CongestionMonitor::measure_delay(ActiveSession& active, CongestionSample& sample, wire::Timestamp sent, Time arrived,
                                bool incast, Time now) {
  QueueingDelay& queueing_delay = active.session->queueing_delay;
  const auto rtt = active.out.take_sample();
  if (rtt && incast) queueing_delay.presume_min_rtt(network_.min_rtt());
  if (rtt && !sample.local && sample.new_bytes != 0 && XV(PAIR, 1)) {
    // Of all the sessions between two machines, some have met no queue. The minimum rises in case the path has changed.
    link::RemoteMachine& remote = machine_.machine_at(*active.address, now);
    if (remote.min_rtt_turn.take_turn(kMinRttLifetime, now) || *rtt < remote.min_rtt.get() || remote.min_rtt.get() == Duration::zero()) remote.min_rtt.set(*rtt);
    queueing_delay.presume_min_rtt(remote.min_rtt.get());
  }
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
  sample.path_rtt = queueing_delay.min_rtt();
  if (queueing_delay.has_rtt() && !sample.local && sample.new_bytes != 0 && XV(PACE, 1))
    sample.met_common_queue = pacer_.on_delay(sample, delay, arrived);
}

double CongestionMonitor::set_aside_own_losses(ReceiveState& stream, CongestionSample& sample, Time now) {
  if (!stream.lossy_sender.observe(sample, machine_.loss_tally) || !XV(OWN, 1)) {
    stream.own_control.reset();
    stream.credit.own_window = UINT32_MAX;
    return 0;
  }
  if (!stream.own_control) stream.own_control = std::make_unique<CongestionControl>(control_);
  CongestionControl& own = *stream.own_control;
  if (stream.credit.wants_more()) own.cwnd().on_limited();
  own.on_arrival(sample, false, stream.lossy_sender.suspects_overflow, now);
  stream.credit.own_window = static_cast<std::uint32_t>(own.cwnd().window());
  sample.forget_losses();
  sample.filled_gap = false;
  return own.random_loss();
}

void CongestionMonitor::observe(ActiveSession& active, CongestionSample& sample, wire::Timestamp sent, Time arrived,
                                const GrantScheduler& grants, Time now) {
  measure_delay(active, sample, sent, arrived, grants.incast(), now);
  active.in.credit.distance = distance_of(sample);
  sample.more_to_come = std::max(active.in.credit.demand, active.in.reassembly.highest()) > active.in.reassembly.total();
  if (sample.ecn_marked) statistics_.packets_ecn_marked += sample.packets;
  if (sample.new_bytes != 0 && XV(ROOM, 1))
    control_.cwnd().set_path_room(path_room_.on_read(sample.new_bytes, sample.path_rtt, arrived, now));
  if (path_room_.explains_gap(arrived) && XV(EXPL, 1)) sample.forget_losses();
  const double own_loss = sample.local ? 0 : set_aside_own_losses(active.in, sample, now);
  if (control_.on_arrival(sample, grants.incast(), active.in.suspects_overflow, now)) {
    ++statistics_.cwnd_reductions;
    tracer_.trace(TraceEvent::cwnd_reduction, active.peer);
  }
  if (!sample.local && XV(PACE, 1)) pacer_.on_arrival(sample, control_.saw_congestion(), grants.in_flight(), arrived, now);
  if (const auto gaps = machine_.loss_tally.load() >> 32; XV(LOSSY, 0) && std::exchange(machine_gaps_, gaps) != gaps) network_.saw_loss();
  network_.set_random_loss(std::max(control_.random_loss(), own_loss));
  if (XV(LOG, 0)) {
    static const void* first; static Time at; static double got, lost;
    if (!first && sample.new_bytes > 2000) first = &machine_;
    if (first == &machine_) {
      got += sample.new_bytes, lost += sample.missing;
      if (const double us = (now - at).count() / 1e3; us > XV(LOG, 0) && !sample.local) {
        auto& c = machine_.grant_clocks[int(distance_of(sample))];
        if (got > 0) std::fprintf(stderr, "t %.2f cwnd %zu fl %zu W %.0f base %ld q %ld peak %ld gbit %.2f lost %.0f rl %.3f lim %.0f lag %ld\n", now.time_since_epoch().count() % 100000000000 / 1e6, control_.cwnd().window(), grants.in_flight(), c.window.get(), c.base_rtt.get().count() / 1000, c.queue.get().count() / 1000, c.peak_queue.get().count() / 1000, got / us / 125, lost, control_.random_loss(), c.policer.limit.get() / 1e6, (now - arrived).count() / 1000);
        at = now, got = lost = 0;
      }
    }
  }
}

}  // namespace sennit::reliable
