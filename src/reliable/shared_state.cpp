#include "reliable/shared_state.hpp"

namespace sennit::reliable {
namespace {

// Pre-granted credits and acknowledgements arrive on top of what is granted, so the provider's queue needs slack.
std::size_t most_in_flight(const ProviderLimits& limits) {
  return std::min<std::size_t>(limits.receive_bytes * 3 / 4, kMaxWindow);
}

std::uint64_t incarnation_in(const Session& session) {
  return session.state == Session::State::open ? session.peer_incarnation : SharedLiveness::kAnyIncarnation;
}

}  // namespace

SharedState::SharedState(DatagramProvider& provider, TransportClient& client, PeerTable& peers, Statistics& statistics,
                         const Options& given)
    : provider(provider),
      client(client),
      peers(peers),
      statistics(statistics),
      options(given),
      cipher(options.settings.encrypt ? std::make_optional<wire::Cipher>(options.job_key) : std::nullopt),
      network(statistics, options.incarnation ^ PeerTable::hash_of(provider.address())),
      packet_builder(provider, statistics),
      device_buffers(provider, packet_builder, client),
      sessions(options, provider.address(), packet_builder.limits().packet_bytes, peers),
      liveness(options.settings.peer_timeout, network.random.next(),
               {.peers = &peers,
                .job_size = options.job_size,
                .phantom_peers = options.phantom_peers,
                .own_port = provider.address().port,
                .own_incarnation = sessions.incarnation(),
                .incarnation_of = [this](PeerIndex peer) { return incarnation_in(sessions[peer]); },
                .open_shared = options.open_shared_liveness}),
      congestion(packet_builder.limits().packet_bytes, most_in_flight(packet_builder.limits())),
      grants(congestion.cwnd(), payload_in(packet_builder.limits().packet_bytes)),
      pages(options.settings.reorder_bytes) {
  network.fixed_policy = options.fixed_policy;
}

}  // namespace sennit::reliable
