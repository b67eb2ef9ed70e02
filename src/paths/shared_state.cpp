#include "paths/shared_state.hpp"

namespace sennit::paths {

SharedState::SharedState(Client& client, Statistics& statistics, const Secret& job_key, const Options& given)
    : client(client), statistics(statistics), options(given), key(job_key), adapter_pairs(options.adapters) {
  if (options.detours && options.directory != nullptr) {
    relay_pool.emplace(*options.directory, own(), job_key.derive("relay pool"));
  }
}

Path SharedState::direct_path_to(const Address& peer, Time now) {
  Route* route = peers.route(peer);
  if (route == nullptr || route->path.relayed) return {.next_hop = peer};
  route->used_at = now;
  return route->path;
}

Path SharedState::path_back(const wire::Envelope& envelope, std::uint8_t adapter) const {
  if (envelope.purpose == Purpose::relayed) return {.next_hop = envelope.via, .relayed = true};
  return {.next_hop = envelope.via,
          .adapter = adapter,
          .flow = static_cast<std::uint8_t>(envelope.reply_flow % options.flows),
          .reply_flow = envelope.flow};
}

Departure SharedState::wrap(const Address& peer, const Path& path, Time now, Step step, wire::Timestamp echo) {
  const wire::Envelope envelope{.purpose = path.relayed ? Purpose::forward : Purpose::deliver,
                                .step = step,
                                .flow = path.flow,
                                .reply_flow = path.reply_flow,
                                .source = own(),
                                .via = path.relayed ? peer : adapter_pairs.own(path.adapter),
                                // Envelopes that are all alike cost a relay less.
                                .timestamp = step == Step::none ? 0 : wire::timestamp_of(now),
                                .echo = echo};
  active_at = now;
  sealed_ = key.seal(envelope, path.relayed ? path.next_hop : peer);
  const Path first_hop = path.relayed ? direct_path_to(path.next_hop, now) : path;
  return {.to = first_hop.next_hop,
          .adapter = first_hop.adapter,
          .flow = first_hop.flow,
          .envelope = sealed_,
          .mask_key = path.relayed ? &key : nullptr};
}

}  // namespace sennit::paths
