#include "reliable/commons.hpp"

namespace sennit::reliable {
namespace {

// Standing shares and acknowledgements arrive on top of what is granted, so the provider's queue needs slack.
std::size_t most_in_flight(const ProviderLimits& limits) {
  return std::min<std::size_t>(limits.receive_bytes * 3 / 4, kMaxWindow);
}

}  // namespace

Commons::Commons(DatagramProvider& provider, TransportClient& client, PeerTable& peers, Statistics& statistics,
                 const Options& given)
    : provider(provider),
      client(client),
      peers(peers),
      statistics(statistics),
      options(given),
      cipher(options.settings.encrypt ? std::make_optional<wire::Cipher>(options.job_key) : std::nullopt),
      weather(statistics, options.life.derive("jitter")),
      outbox(provider, statistics),
      loans(provider, outbox, client),
      sessions(options, provider.address(), outbox.limits().packet_bytes, peers),
      liveness(options.settings.peer_timeout, weather.random.next()),
      congestion(outbox.limits().packet_bytes, most_in_flight(outbox.limits())),
      grants(congestion, payload_in(outbox.limits().packet_bytes)),
      pages(options.settings.reorder_bytes) {
  weather.fixed_policy = options.fixed_policy;
}

}  // namespace sennit::reliable
