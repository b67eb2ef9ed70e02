#include "reliable/congestion/congestion_monitor.hpp"
#include "base/trial.hpp"
#include <unistd.h>
#include <string>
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
                                      Time arrived, bool incast, Time now) {
  QueueingDelay& queueing_delay = active.session->queueing_delay;
  const auto rtt = active.out.take_sample();
  if (rtt && incast) queueing_delay.presume_min_rtt(network_.min_rtt());
  if (rtt && !sample.local && sample.new_bytes != 0)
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
    if (TRIAL(JUMP, 1)) pacer_.restart_slow_start(stream.credit.distance);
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

void CongestionMonitor::observe(ActiveSession& active, CongestionSample& sample, wire::Timestamp sent, Time arrived,
                                const GrantScheduler& grants, Time now) {
  measure_delay(active, sample, sent, arrived, grants.incast(), now);
  active.in.credit.distance = distance_of(sample);
  sample.at_least_rate = !sample.local && pacer_.at_least_rate(active.in.credit.distance);
  sample.more_to_come =
      std::max(active.in.credit.demand, active.in.reassembly.highest()) > active.in.reassembly.total();
  if (sample.ecn_marked) statistics_.packets_ecn_marked += sample.packets;
  if (sample.new_bytes != 0)
    control_.cwnd().set_path_room(path_room_.on_read(sample.new_bytes, sample.path_rtt, arrived, now));
  if (path_room_.explains_gap(arrived)) sample.forget_losses();
  const double own_loss = sample.local ? 0 : set_aside_own_losses(active.in, sample, now);
  if (control_.on_arrival(sample, grants.incast(), active.in.suspects_overflow, now)) {
    ++statistics_.cwnd_reductions;
    tracer_.trace(TraceEvent::cwnd_reduction, active.peer);
  }
  sample.random_loss = control_.random_loss();
  if (!sample.local && control_.misjudged_loss()) pacer_.restart_slow_start(active.in.credit.distance);
  if (!sample.local) pacer_.on_arrival(sample, control_.saw_congestion(), grants.in_flight(), arrived, now);
  if (TRIAL(SH, 0) && !sample.local && pacer_.take_overflow(active.in.credit.distance)) network_.expect_loss();
  if (TRIAL(QL, 0) && sample.met_common_queue) network_.expect_loss();
  if (TRIAL(QT, 0) && sample.new_bytes != 0) network_.queued = sample.met_common_queue;
  if (TRIAL(TF, 0) && !sample.local) {
    using namespace std::chrono_literals;
    static FILE* f = fopen((getenv("TD") + std::to_string(now.time_since_epoch().count() / 1000)).c_str(), "w");
    static Time last; static double b, l, m, c, q, n, own, dr; static Duration mq; b += sample.new_bytes; l += sample.leading; m += sample.missing; c += control_.saw_congestion(); q += sample.met_common_queue; ++n; own += sample.has_own_losses; dr += control_.cwnd().draining();
    mq += sample.queueing_delay.value_or(0us);
    const auto& k = machine_.grant_clocks[(int)active.in.credit.distance];
    if (now - last > 1ms * TRIAL(TF, 0)) { fprintf(f, "t %.2f KB/s %.0f cwnd %zu pw %.0f fl %zu wait %zu want %ld rl %.3f loss %.2f cong %.0f drain %.2f own %.2f ownw %d lim %.0f dist %d base %ld min %ld q %ld qd %.2f allow %ld srtt %ld\n", now.time_since_epoch().count() % 1000000000000 / 1e9, b / (now-last).count()*1e6, control_.cwnd().window()/1000, k.window.get()/1000, grants.in_flight()/1000, grants.waiting(), (long)(active.in.credit.demand-active.in.credit.arrived)/1000, control_.random_loss(), m/(l+m+1e-9), c, dr/n, own/n, (int)active.in.credit.own_window/1000, k.policer.limit.get()/1e3, (int)active.in.credit.distance, k.base_rtt.get().count()/1000, sample.min_rtt.count()/1000, mq.count()/1000/(long)n, q/n, network_.ack_allowance().count()/1000, network_.typical_rtt().srtt().count()/1000); fflush(f); last = now; b=l=m=c=q=n=own=dr=0; mq={}; }
  }
  network_.set_random_loss(std::max(control_.random_loss(), own_loss));
}

}  // namespace sennit::reliable
