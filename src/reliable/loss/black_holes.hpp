#pragma once

#include "reliable/loss/mtu_cache.hpp"
#include "reliable/session/active_session.hpp"
#include "reliable/tracer.hpp"
#include "transport/liveness.hpp"

namespace sennit::reliable {

/// Acts on the verdicts of each session's `PathMtu`: shrinks its packets, and in the end aborts it.
class BlackHoles {
 public:
  BlackHoles(MtuCache& cache, Sessions& sessions, Liveness& liveness, Statistics& statistics, Tracer tracer)
      : cache_(cache), sessions_(sessions), liveness_(liveness), statistics_(statistics), tracer_(tracer) {}

  /// Call whenever one of the session's timers is due.
  void check(ActiveSession& active, Time now);

 private:
  MtuCache& cache_;
  Sessions& sessions_;
  Liveness& liveness_;
  Statistics& statistics_;
  Tracer tracer_;
};

}  // namespace sennit::reliable
