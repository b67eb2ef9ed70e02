#include "reliable/loss/black_holes.hpp"

namespace sennit::reliable {

void BlackHoles::check(ActiveSession& active, Time now) {
  const Duration stuck = active.out.stuck_for(now);
  const int failures = active.out.failed_retransmissions();
  const bool running_out = failures != 0 && liveness_.time_left(now - stuck, now) < liveness_.deadline() / 3;
  const PathMtu::Verdict verdict = active.mtu.judge(failures, stuck, running_out, active.session->packet_bytes, now);
  if (verdict == PathMtu::Verdict::shrink) {
    active.mtu.shrink(failures, running_out ? 0 : provider_.path_packet_bytes(*active.address), now);
    ++statistics_.mtu_reductions;
    tracer_.trace(TraceEvent::mtu_reductions, active.peer, active.mtu.packet_bytes());
  } else if (verdict == PathMtu::Verdict::hopeless && liveness_.time_left(now - stuck, now) <= Duration::zero()) {
    // Keepalives of the same size get through, so something on the path objects to these very bytes.
    sessions_.abort(active.peer, Errc::path_drops_data);
  }
}

}  // namespace sennit::reliable
