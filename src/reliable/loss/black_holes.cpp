#include "reliable/loss/black_holes.hpp"

namespace sennit::reliable {

void BlackHoles::check(ActiveSession& active, Time now) {
  const Duration stuck = active.out.stuck_for(now);
  const int failures = active.out.failed_retransmissions();
  const PathMtu::Verdict verdict = active.mtu.judge(failures, stuck, active.session->packet_bytes, now);
  if (verdict == PathMtu::Verdict::shrink) {
    active.mtu.shrink(failures, provider_.path_packet_bytes(*active.address), now);
    ++statistics_.mtu_reductions;
    tracer_.trace(TraceEvent::mtu_reductions, active.peer, active.mtu.packet_bytes());
  } else if (verdict == PathMtu::Verdict::hopeless && liveness_.past_deadline(now - stuck, now)) {
    // Keepalives of the same size get through, so something on the path objects to these very bytes.
    sessions_.abort(active.peer, Errc::path_drops_data);
  }
}

}  // namespace sennit::reliable
