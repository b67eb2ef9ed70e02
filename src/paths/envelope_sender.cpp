#include "paths/envelope_sender.hpp"

namespace sennit::paths {

Departure EnvelopeSender::wrap(const Address& peer, const Path& path, Time now, Step step, wire::Timestamp echo) {
  using Purpose = wire::Envelope::Purpose;
  const AdapterPairs& adapters = peers_.adapter_pairs();
  const wire::Envelope envelope{.purpose = path.relayed ? Purpose::forward : Purpose::deliver,
                                .step = step,
                                .flow = path.flow,
                                .reply_flow = path.reply_flow,
                                .source = adapters.own(0),
                                .via = path.relayed ? peer : adapters.own(path.adapter),
                                // Envelopes that are all alike cost a relay less.
                                .timestamp = step == Step::none ? 0 : wire::timestamp_of(now),
                                .echo = echo};
  wrapped_at_ = now;
  sealed_ = key_.seal(envelope, path.relayed ? path.next_hop : peer);
  const Path first_hop = path.relayed ? peers_.direct_path_to(path.next_hop, now) : path;
  return {.to = first_hop.next_hop,
          .adapter = first_hop.adapter,
          .flow = first_hop.flow,
          .envelope = sealed_,
          .relay_key = path.relayed ? &key_ : nullptr};
}

}  // namespace sennit::paths
