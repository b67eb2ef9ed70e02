#include "reliable/loss/path_mtu.hpp"

namespace sennit::reliable {
namespace {

// When the same data is lost this often, for this long, the path's MTU is the suspect.
constexpr int kFailedRetransmissions = 8;
constexpr Duration kBlackHoleAfter = std::chrono::milliseconds(300);
constexpr std::size_t kSafePacketBytes = 1200;
constexpr std::size_t kSmallestPacketBytes = ProviderLimits::least_packet_bytes;
constexpr Duration kShrunkFor = std::chrono::seconds(30);

void shrink(SharedState& shared, ActiveSession& active, Time now) {
  const std::size_t guess = active.packet_bytes > kSafePacketBytes ? kSafePacketBytes : kSmallestPacketBytes;
  const auto known = shared.provider.path_packet_bytes(shared.peers.address_of(active.peer));
  active.packet_bytes = known && *known < active.packet_bytes ? std::max(*known, kSmallestPacketBytes) : guess;
  active.keep_until = now + kShrunkFor;
  active.failures_at_last_shrink = active.out.failed_retransmissions();
  ++shared.statistics.mtu_reductions;
  shared.trace(TraceEvent::mtu_reductions, active, active.packet_bytes);
}

}  // namespace

void adjust_packet_size(SharedState& shared, ActiveSessions& active_sessions, ActiveSession& active, Time now) {
  const Duration stuck = active.out.stuck_for(now);
  if (active.out.failed_retransmissions() < active.failures_at_last_shrink) active.failures_at_last_shrink = 0;
  const int failures = active.out.failed_retransmissions() - active.failures_at_last_shrink;
  if (failures < kFailedRetransmissions || stuck < kBlackHoleAfter) {
    if (now >= active.keep_until) active.packet_bytes = active.session->packet_bytes;
  } else if (active.packet_bytes > kSmallestPacketBytes) {
    shrink(shared, active, now);
  } else if (failures >= 4 * kFailedRetransmissions && shared.liveness.past_deadline(now - stuck, now)) {
    // Keepalives of the same size get through, so something on the path objects to these very bytes.
    active_sessions.abort(active.peer, Errc::path_drops_data);
  }
}

}  // namespace sennit::reliable
