#pragma once

#include "link/machine_state.hpp"
#include "reliable/congestion/congestion_control.hpp"
#include "reliable/congestion/ecn_mangling.hpp"
#include "reliable/congestion/grant_pacer.hpp"
#include "reliable/congestion/path_room.hpp"
#include "reliable/congestion/read_lag.hpp"
#include "reliable/loss/queue_watch.hpp"
#include "reliable/session/active_session.hpp"
#include "reliable/tracer.hpp"

namespace sennit::reliable {

/// Measures the queueing delay of what arrives, and passes it to congestion control and the pacer with the gaps and ECN
/// marks.
class CongestionMonitor {
 public:
  CongestionMonitor(CongestionControl& control, GrantPacer& pacer, link::MachineState& machine, std::size_t queue_bytes,
                    NetworkEstimates& network, const ReadLag& read_lag, QueueWatch& queues, Statistics& statistics,
                    Tracer tracer)
      : control_(control),
        pacer_(pacer),
        machine_(machine),
        path_room_(queue_bytes),
        network_(network),
        read_lag_(read_lag),
        queues_(queues),
        statistics_(statistics),
        tracer_(tracer) {}

  /// Takes in a run of the session's packets. The last of them bore the timestamp `sent`. Completes the `sample`.
  void observe(ActiveSession& active, CongestionSample& sample, wire::Timestamp sent, Time arrived,
               const GrantScheduler& grants, Time now);

 private:
  void measure_delay(ActiveSession& active, CongestionSample& sample, wire::Timestamp sent, Time arrived,
                     const GrantScheduler& grants, Time now);
  /// Judges the losses of a sender whose path loses far more than the others', and takes them out of the `sample`.
  /// Returns the random loss of that path, or 0 for any other sender.
  double set_aside_own_losses(ReceiveState& stream, CongestionSample& sample, Time now);
  /// Takes the ECN mark out of the `sample` if the sender's path marks everything.
  void judge_ecn_mark(const ActiveSession& active, CongestionSample& sample);

  CongestionControl& control_;
  GrantPacer& pacer_;
  link::MachineState& machine_;
  PathRoom path_room_;
  EcnMangling mangling_;
  NetworkEstimates& network_;
  const ReadLag& read_lag_;
  QueueWatch& queues_;
  Statistics& statistics_;
  Tracer tracer_;
};

}  // namespace sennit::reliable
