#pragma once

#include <optional>

#include "reliable/congestion/congestion_control.hpp"
#include "reliable/congestion/receiver_credit.hpp"
#include "reliable/loss/network_estimates.hpp"
#include "reliable/path_client.hpp"
#include "reliable/send/coalescing.hpp"
#include "reliable/send/device_buffers.hpp"
#include "reliable/send/packet_builder.hpp"
#include "reliable/send/ready_list.hpp"
#include "reliable/session/sessions.hpp"
#include "transport/liveness.hpp"

namespace sennit::reliable {

/// What all active sessions of one endpoint draw on.
struct SharedState {
  SharedState(DatagramProvider& provider, TransportClient& client, PeerTable& peers, Statistics& statistics,
              const Options& options);

  /// What a packet of this size has left after its header and trailer.
  std::size_t payload_in(std::size_t packet_bytes) const {
    return packet_bytes - wire::Header::kBytes - (cipher ? wire::Cipher::kTrailerBytes : 0);
  }
  /// The stream bytes that share an active session's packet with a plain ACK frame.
  std::size_t lone_payload(const ActiveSession& active) const {
    return payload_in(active.packet_bytes) - wire::AckFrame::kFixedBytes;
  }

  /// Sends a finished packet that belongs to no session by the peer's path, or drops it if there is no room.
  void send_or_drop(const Address& to, const paths::Turn& turn, ConstBytes packet, Time now) {
    packet_builder.send_or_drop(paths.depart(to, turn, now), packet);
  }

  void trace(TraceEvent event, const ActiveSession& active, std::uint64_t detail = 0) const {
    if (options.observer != nullptr) options.observer->noticed(event, active.peer, detail);
  }

  DatagramProvider& provider;
  TransportClient& client;
  PeerTable& peers;
  Statistics& statistics;
  const Options options;

  std::optional<wire::Cipher> cipher;
  NetworkEstimates network;
  PacketBuilder packet_builder;
  DeviceBuffers device_buffers;
  Sessions sessions;
  Liveness liveness;
  CongestionControl congestion;
  GrantScheduler grants;
  ReadyList ready_list;
  Coalescing coalescing;
  Pool<SentRecord> records;
  PagePool pages;
  PathClient path_client{*this};
  paths::Paths paths{path_client, statistics, options.job_key, path_client.options()};
};

}  // namespace sennit::reliable
