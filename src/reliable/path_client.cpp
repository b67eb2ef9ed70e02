#include "reliable/path_client.hpp"

#include "providers/burst_cutter.hpp"

namespace sennit::reliable {

void PathClient::send(const paths::Departure& departure, ConstBytes body) {
  packet_builder_.send_or_drop(departure, body);
}

void PathClient::send_burst(const Address& peer, const paths::Departure& departure, std::size_t bytes) {
  const std::optional<PeerIndex> index = sessions_.peer_at(peer);
  const Session* session = index ? sessions_.find(*index) : nullptr;
  if (session == nullptr || session->active == nullptr) return;
  const ActiveSession& active = *session->active;
  const std::size_t packet_bytes = active.mtu.packet_bytes(), padding = packet_bytes - departure.envelope.size();
  std::size_t left =
      std::min(bytes / active.mtu.payload() + 2, packets_in_burst(packet_builder_.limits(), packet_bytes));
  for (packet_builder_.begin_apart(); left > 0 && packet_builder_.begin_packet(departure, packet_bytes); --left) {
    std::memset(packet_builder_.extend(padding), 0, padding);
    packet_builder_.end_packet();
  }
}

Duration PathClient::time_against(const Address& peer, Time now) {
  const std::optional<PeerIndex> index = sessions_.peer_at(peer);
  return index ? liveness_.time_against(*index, now) : Duration::zero();
}

bool PathClient::keeps_waiting(const Address& peer, Time now) {
  const std::optional<PeerIndex> index = read_lag_.at(now) != Duration::zero() ? sessions_.peer_at(peer) : std::nullopt;
  const Session* session = index ? sessions_.find(*index) : nullptr;
  return session != nullptr && session->active != nullptr && ReadyList::lists(*session->active);
}

bool PathClient::spares(const Address& peer, Time now) {
  const std::optional<PeerIndex> index = sessions_.peer_at(peer);
  return index && liveness_.is_behind(*index, now);
}

void PathClient::probe(const Address& peer) {
  if (const std::optional<PeerIndex> index = sessions_.peer_at(peer)) to_probe_.push_back(*index);
}

std::optional<paths::Client::Nonces> PathClient::session_with(const Address& peer) const {
  const std::optional<PeerIndex> index = sessions_.peer_at(peer);
  const Session* session = index ? sessions_.find(*index) : nullptr;
  if (session == nullptr || !session->usable()) return std::nullopt;
  return Nonces{session->nonce, session->peer_nonce};
}

void PathClient::rerouted(const Address& peer, const paths::Path& path, Time /*now*/) {
  const std::optional<PeerIndex> index = sessions_.peer_at(peer);
  if (!index) return;
  // The answer to a probe on the new path shows at once what the old one lost.
  const Session* session = sessions_.find(*index);
  ActiveSession* active = session != nullptr && session->usable() ? session->active : ActiveLink();
  if (active != nullptr && !active->out.idle()) {
    active->out.request_immediate_ack();
    ready_list_.mark_ready(*active);
  }
  tracer_.trace(TraceEvent::rerouted, *index);
  if (on_reroute_) on_reroute_(*index, describe_path(peer, path));
}

PeerPath describe_path(const Address& peer, const paths::Path& path) {
  using enum PeerPath::Kind;
  const paths::Path default_path{.next_hop = peer};
  if (path.relayed) return {detour, path.next_hop};
  if (!path.same_ends(default_path)) return {other_adapter, path.next_hop};
  return {path == default_path ? direct : other_flow, peer};
}

}  // namespace sennit::reliable
