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
  if (!heartbeat) count_dropped(packet);
  return heartbeat;
}

void LinkClient::take_survey(ConstBytes packet, Duration lag, Time now) {
  const auto queue = [this](std::vector<std::byte> reply, const Address& to, bool is_overdue) {
    const bool fits = reply.size() + wire::Envelope::kBytes <= packet_builder_.limits().packet_bytes;
    // Heartbeats must always find room.
    if (fits && unsent_.size() < kMostUnsent / 2) unsent_.push_back({std::move(reply), to, is_overdue});
  };
  if (!options_.on_survey || !options_.on_survey(packet, lag, queue, now)) count_dropped(packet);
  send_unsent(now);
}

void LinkClient::count_dropped(ConstBytes packet) {
  ++(wire::checksum_holds(packet) ? statistics_.dropped_foreign : statistics_.dropped_corrupt);
}

void LinkClient::send(const wire::Heartbeat& heartbeat, const Address& to, bool is_overdue, Time now) {
  if (heartbeat.purpose == wire::Heartbeat::Purpose::question) ++statistics_.keepalives;
  if (unsent_.size() < kMostUnsent) unsent_.push_back({heartbeat, to, is_overdue});
  send_unsent(now);
}

void LinkClient::send_unsent(Time now) {
  for (; !unsent_.empty() && !packet_builder_.full(); unsent_.pop_front()) {
    const auto& [packet, to, is_overdue] = unsent_.front();
    const paths::Departure departure = paths_.depart(to, {.is_probe = is_overdue}, now);
    const std::size_t least_bytes = ProviderLimits::least_packet_bytes - departure.envelope.size();
    const auto* heartbeat = std::get_if<wire::Heartbeat>(&packet);
    const auto bytes = heartbeat ? wire::sign(*heartbeat, to, options_.job_key, least_bytes) : std::get<1>(packet);
    if (!packet_builder_.send_or_drop(departure, bytes)) return;
  }
}

// The kernel counts a damaged packet as dropped too. A few drops, or a small share, are only loss, which retries
// outlast.
bool LinkClient::has_been_behind() {
  const ProviderDrops drops = provider_.drops();
  const std::uint64_t total = drops.by_kernel + drops.by_adapter;
  const std::uint64_t dropped = total - std::exchange(drops_, total);
  const std::uint64_t read = statistics_.packets_received - std::exchange(packets_read_, statistics_.packets_received);
  return std::exchange(behind_, false) || dropped > std::max<std::uint64_t>(kPeersInSlice, read / 10);
}

}  // namespace sennit::reliable
