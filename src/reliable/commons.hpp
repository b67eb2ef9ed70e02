#pragma once

#include <optional>

#include "reliable/agenda.hpp"
#include "reliable/congestion.hpp"
#include "reliable/grants.hpp"
#include "reliable/loans.hpp"
#include "reliable/outbox.hpp"
#include "reliable/overflow_detector.hpp"
#include "reliable/sessions.hpp"
#include "reliable/tempo.hpp"
#include "reliable/weather.hpp"
#include "transport/liveness.hpp"

namespace sennit::reliable {

/// What all links of one endpoint draw on.
struct Commons {
  Commons(DatagramProvider& provider, TransportClient& client, PeerTable& peers, Statistics& statistics,
          const Options& options);

  /// What a packet of this size has left after its header and trailer.
  std::size_t payload_in(std::size_t packet_bytes) const {
    return packet_bytes - wire::Header::kBytes - (cipher ? wire::Cipher::kTrailerBytes : 0);
  }
  /// The stream bytes that share a link's packet with a plain control block.
  std::size_t lone_payload(const Link& link) const {
    return payload_in(link.packet_bytes) - wire::Control::kFixedBytes;
  }

  void notice(Incident incident, const Link& link, std::uint64_t detail = 0) const {
    if (options.observer != nullptr) options.observer->noticed(incident, link.peer, detail);
  }

  DatagramProvider& provider;
  TransportClient& client;
  PeerTable& peers;
  Statistics& statistics;
  const Options options;

  std::optional<wire::Cipher> cipher;
  Weather weather;
  Outbox outbox;
  Loans loans;
  Sessions sessions;
  Liveness liveness;
  OverflowDetector overflows;
  Congestion congestion;
  Grants grants;
  Agenda agenda;
  Tempo tempo;
  Pool<SentRecord> records;
  PagePool pages;
};

}  // namespace sennit::reliable
