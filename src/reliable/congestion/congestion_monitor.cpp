#include "reliable/congestion/congestion_monitor.hpp"

namespace sennit::reliable {
namespace {

/// Takes in an RTT sample, and returns the shortest that any session has had with that machine. Of so many sessions,
/// some have met no queue. Like a session's own minimum it creeps up, in case the path has become longer.
Duration share_min_rtt(link::RemoteMachine& remote, Duration rtt, Time now) {
  using namespace std::chrono_literals;
  const Duration rise = remote.min_rtt_turn.take_turn(8ms, now) ? 1us : 0us;
  remote.min_rtt.update([&](Duration least) { return least == Duration::zero() ? rtt : std::min(least + rise, rtt); });
  return remote.min_rtt.get();
}

}  // namespace

void CongestionMonitor::measure_delay(ActiveSession& active, CongestionSample& sample, wire::Timestamp sent,
                                      Time arrived, const GrantScheduler& grants, Time now) {
  QueueingDelay& queueing_delay = active.session->queueing_delay;
  const auto rtt = active.out.take_sample();
  if (rtt && !sample.local) network_.lower_remote_min_rtt(*rtt);
  if (rtt && grants.incast())
    queueing_delay.presume_min_rtt(sample.local ? network_.min_rtt() : network_.remote_min_rtt());
  // While any data is awaited, samples without data count too. They may be all that ever finds the queues empty.
  if (rtt && !sample.local && (sample.new_bytes != 0 || grants.in_flight() != 0))
    queueing_delay.presume_min_rtt(share_min_rtt(machine_.machine_at(*active.address, now), *rtt, now));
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
  if (queueing_delay.has_rtt() && !sample.local && sample.new_bytes != 0)
    sample.met_common_queue = pacer_.on_delay(sample, delay, arrived);
}

double CongestionMonitor::set_aside_own_losses(ReceiveState& stream, CongestionSample& sample, Time now) {
  if (!stream.lossy_sender.observe(sample, machine_.loss_tally)) {
    stream.own_control.reset();
    stream.credit.own_window = UINT32_MAX;
    return 0;
  }
  if (!stream.own_control) {
    stream.own_control = std::make_unique<CongestionControl>(control_);
    control_.forget_losses();
    pacer_.restart_slow_start(stream.credit.distance);
  }
  CongestionControl& own = *stream.own_control;
  if (stream.credit.wants_more()) own.cwnd().on_limited();
  own.on_arrival(sample, false, stream.lossy_sender.suspects_overflow, now);
  stream.credit.own_window = static_cast<std::uint32_t>(own.cwnd().window());
  sample.forget_losses();
  sample.filled_gap = false;
  sample.has_own_losses = true;
  return own.random_loss();
}

void CongestionMonitor::judge_ecn_mark(const ActiveSession& active, CongestionSample& sample) {
  if (!sample.ecn_marked) {
    if (sample.new_bytes != 0) mangling_.on_unmarked(*active.address);  // Only data is sent as ECN-capable.
    return;
  }
  statistics_.packets_ecn_marked += sample.packets;
  const EcnMangling::Mark mark = mangling_.on_marked(*active.address, statistics_.cwnd_reductions);
  sample.ecn_marked = mark == EcnMangling::Mark::heeded;
  if (mark != EcnMangling::Mark::newly_ignored) return;
  control_.cwnd().restart_slow_start();
  pacer_.restart_slow_start(active.in.credit.distance);
}

void CongestionMonitor::observe(ActiveSession& active, CongestionSample& sample, wire::Timestamp sent, Time arrived,
                                const GrantScheduler& grants, Time now) {
  measure_delay(active, sample, sent, arrived, grants, now);
  active.in.credit.distance = distance_of(sample);
  sample.more_to_come =
      std::max(active.in.credit.demand, active.in.reassembly.highest()) > active.in.reassembly.total();
  judge_ecn_mark(active, sample);
  if (sample.new_bytes != 0)
    control_.cwnd().set_path_room(path_room_.on_read(sample.new_bytes, sample.path_rtt, arrived, now));
  if (path_room_.explains_gap(arrived)) sample.forget_losses();
  const double own_loss = sample.local ? 0 : set_aside_own_losses(active.in, sample, now);
  if (control_.on_arrival(sample, grants.incast(), active.in.suspects_overflow, now)) {
    ++statistics_.cwnd_reductions;
    tracer_.trace(TraceEvent::cwnd_reduction, active.peer);
  }
  if (!sample.local && control_.misjudged_loss()) pacer_.restart_slow_start(active.in.credit.distance);
  if (!sample.local) pacer_.on_arrival(sample, control_.saw_congestion(), grants.in_flight(), arrived, now);
  network_.set_random_loss(std::max(control_.random_loss(), own_loss));
}

}  // namespace sennit::reliable
