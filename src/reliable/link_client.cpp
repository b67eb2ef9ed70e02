#include "reliable/link_client.hpp"

#include <utility>

namespace sennit::reliable {
namespace {

// What QUIC takes any path to carry (RFC 9000, section 14). It has room for 214 processes.
constexpr std::size_t kMostHeartbeatBytes = 1200;
constexpr std::size_t kMostUnsent = 1024;  // Beyond that, a heartbeat is lost like any other.

}  // namespace

link::MachineLink::Options LinkClient::link_options() const {
  const std::size_t room = std::min(packet_builder_.limits().packet_bytes, kMostHeartbeatBytes) -
                           wire::Envelope::kBytes - wire::Heartbeat::kFixedBytes;
  return {.own = provider_.address(),
          .incarnation = options_.incarnation,
          .timeout = options_.settings.peer_timeout,
          .processes_in_packet = room / wire::Heartbeat::kBytesPerProcess,
          .directory = options_.directory,
          .phantom_machines = options_.phantom_peers};
}

std::optional<wire::Heartbeat> LinkClient::verify(ConstBytes packet) {
  std::optional<wire::Heartbeat> heartbeat = wire::verify_heartbeat(packet, provider_.address(), options_.job_key);
  if (!heartbeat) ++(wire::checksum_holds(packet) ? statistics_.dropped_foreign : statistics_.dropped_corrupt);
  return heartbeat;
}

void LinkClient::send(const wire::Heartbeat& heartbeat, const Address& to, bool is_overdue, Time now) {
  if (heartbeat.purpose == wire::Heartbeat::Purpose::question) ++statistics_.keepalives;
  if (unsent_.size() < kMostUnsent) unsent_.push_back({heartbeat, to, is_overdue});
  send_unsent(now);
}

void LinkClient::send_unsent(Time now) {
  for (; !unsent_.empty() && !packet_builder_.full(); unsent_.pop_front()) {
    const auto& [heartbeat, to, is_overdue] = unsent_.front();
    const paths::Departure departure = paths_.depart(to, {.is_probe = is_overdue}, now);
    const std::size_t least_bytes = ProviderLimits::least_packet_bytes - departure.envelope.size();
    if (!packet_builder_.send_or_drop(departure, wire::sign(heartbeat, to, options_.job_key, least_bytes))) return;
  }
}

bool LinkClient::has_been_behind() {
  const ProviderDrops drops = provider_.drops();
  const std::uint64_t total = drops.by_kernel + drops.by_adapter;
  const bool has_dropped = std::exchange(drops_, total) != total;
  return std::exchange(behind_, false) || has_dropped;
}

}  // namespace sennit::reliable
