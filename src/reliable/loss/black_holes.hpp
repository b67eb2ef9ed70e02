#pragma once

#include "reliable/session/active_session.hpp"
#include "reliable/tracer.hpp"
#include "transport/liveness.hpp"

namespace sennit::reliable {

/// Acts on the verdicts of each session's `PathMtu`: shrinks its packets, and in the end aborts it.
class BlackHoles {
 public:
  BlackHoles(DatagramProvider& provider, Sessions& sessions, const Liveness& liveness, Statistics& statistics,
             Tracer tracer)
      : provider_(provider), sessions_(sessions), liveness_(liveness), statistics_(statistics), tracer_(tracer) {}

  /// Call whenever one of the session's timers is due.
  void check(ActiveSession& active, Time now);

 private:
  DatagramProvider& provider_;
  Sessions& sessions_;
  const Liveness& liveness_;
  Statistics& statistics_;
  Tracer tracer_;
};

}  // namespace sennit::reliable
