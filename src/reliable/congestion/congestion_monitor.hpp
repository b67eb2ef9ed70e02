#pragma once

#include "reliable/congestion/congestion_control.hpp"
#include "reliable/congestion/read_lag.hpp"
#include "reliable/loss/queue_watch.hpp"
#include "reliable/session/active_session.hpp"
#include "reliable/tracer.hpp"

namespace sennit::reliable {

/// Measures the queueing delay of what arrives, and passes it to congestion control with the gaps and ECN marks.
class CongestionMonitor {
 public:
  CongestionMonitor(CongestionControl& control, NetworkEstimates& network, const ReadLag& read_lag, QueueWatch& queues,
                    Statistics& statistics, Tracer tracer)
      : control_(control),
        network_(network),
        read_lag_(read_lag),
        queues_(queues),
        statistics_(statistics),
        tracer_(tracer) {}

  /// Takes in a run of the session's packets. The last of them bore the timestamp `sent`. Completes the `sample`.
  void observe(ActiveSession& active, CongestionSample& sample, wire::Timestamp sent, Time arrived, bool incast,
               Time now);

 private:
  CongestionControl& control_;
  NetworkEstimates& network_;
  const ReadLag& read_lag_;
  QueueWatch& queues_;
  Statistics& statistics_;
  Tracer tracer_;
};

}  // namespace sennit::reliable
