#include "reliable/path_client.hpp"

#include "reliable/session/active_session.hpp"
#include "reliable/shared_state.hpp"

namespace sennit::reliable {
namespace {

ActiveSession* active_session_with(const SharedState& shared, std::optional<PeerIndex> peer) {
  const Session* session = peer ? shared.sessions.all().find(*peer) : nullptr;
  return session != nullptr && session->usable() ? session->active : nullptr;
}

}  // namespace

paths::Options PathClient::options() const {
  const Settings& settings = shared_.options.settings;
  return {.adapters = shared_.provider.adapters(),
          .flows = std::clamp<std::size_t>(shared_.packet_builder.limits().flows, 1, settings.flows),
          .directory = shared_.options.directory,
          .detours = settings.detours,
          .relay_rate = settings.relay_rate,
          .deadline = settings.peer_timeout,
          .seed = mix(shared_.options.incarnation ^ PeerTable::hash_of(shared_.provider.address())),
          .open_shared_notes = shared_.options.open_path_notes};
}

void PathClient::send(const paths::Departure& departure, ConstBytes body) {
  shared_.packet_builder.send_or_drop(departure, body);
}

Duration PathClient::time_against(const Address& peer, Time now) {
  const std::optional<PeerIndex> index = shared_.peers.find(peer);
  return index ? shared_.liveness.time_against(*index, now) : Duration::zero();
}

void PathClient::probe(const Address& peer) {
  if (const std::optional<PeerIndex> index = shared_.peers.find(peer)) to_probe_.push_back(*index);
}

std::optional<paths::Client::Nonces> PathClient::session_with(const Address& peer) const {
  const std::optional<PeerIndex> index = shared_.peers.find(peer);
  const Session* session = index ? shared_.sessions.all().find(*index) : nullptr;
  if (session == nullptr || !session->usable()) return std::nullopt;
  return Nonces{session->nonce, session->peer_nonce};
}

void PathClient::rerouted(const Address& peer, const paths::Path& path, Time /*now*/) {
  const std::optional<PeerIndex> index = shared_.peers.find(peer);
  if (!index) return;
  // The answer to a probe on the new path shows at once what the old one lost.
  if (ActiveSession* active = active_session_with(shared_, index); active != nullptr && !active->out.idle()) {
    active->out.request_immediate_ack();
    shared_.ready_list.mark_ready(*active);
  }
  if (shared_.options.observer != nullptr) shared_.options.observer->noticed(TraceEvent::rerouted, *index, 0);
  if (shared_.options.on_reroute) shared_.options.on_reroute(*index, describe_path(peer, path));
}

PeerPath describe_path(const Address& peer, const paths::Path& path) {
  using enum PeerPath::Kind;
  const paths::Path default_path{.next_hop = peer};
  if (path.relayed) return {detour, path.next_hop};
  if (!path.same_ends(default_path)) return {other_adapter, path.next_hop};
  return {path == default_path ? direct : other_flow, peer};
}

}  // namespace sennit::reliable
