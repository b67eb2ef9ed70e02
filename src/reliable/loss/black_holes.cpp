#include "reliable/loss/black_holes.hpp"

namespace sennit::reliable {

void BlackHoles::check(ActiveSession& active, Time now) {
  const Duration stuck = active.out.stuck_for(now);
  const int failures = active.out.failed_retransmissions();
  const bool running_out = failures != 0 && liveness_.time_left(now - stuck, now) < liveness_.deadline() / 3;
  const std::uint16_t most_bytes = cache_.packet_bytes(*active.address, active.session->packet_bytes, now);
  const PathMtu::Verdict verdict = active.mtu.judge(failures, stuck, running_out, most_bytes, now);
  if (verdict == PathMtu::Verdict::shrink) {
    const std::uint16_t by_route = cache_.ask_provider(*active.address, now);
    const std::optional<std::size_t> known = by_route != 0 ? std::optional<std::size_t>(by_route) : std::nullopt;
    active.mtu.shrink(failures, running_out ? 0 : known, now);
    // A session that is running out of time shrinks on too little evidence for others to follow it.
    if (!running_out) cache_.note_black_hole(*active.address, active.mtu.packet_bytes(), now);
    ++statistics_.mtu_reductions;
    tracer_.trace(TraceEvent::mtu_reductions, active.peer, active.mtu.packet_bytes());
  } else if (verdict == PathMtu::Verdict::hopeless && liveness_.time_left(now - stuck, now) <= Duration::zero() &&
             liveness_.time_against(active.peer, now) > liveness_.deadline() / 2) {
    // Keepalives of the same size get through, and no overload excuses it, so something on the path objects to these
    // very bytes.
    sessions_.abort(active.peer, Errc::path_drops_data);
  }
}

}  // namespace sennit::reliable
