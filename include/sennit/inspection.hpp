// A look inside an endpoint: what `sennit stat` shows. docs/observing.md explains how to read it.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "sennit/address.hpp"
#include "sennit/export.hpp"
#include "sennit/statistics.hpp"

namespace sennit {

// clang-format off
#define SENNIT_GAUGES(X)                                                                           \
  X(operations_pending, "sends, reads, writes and atomics that have not completed")                \
  X(receives_pending, "receives and peeks that have not completed")                                \
  X(unexpected_messages, "messages that wait here for their receives")                                  \
  X(buffer_bytes, "memory held for unexpected messages and copies")                                     \
  X(reorder_bytes, "memory in use for data that came ahead of a lost packet")                      \
  X(datagram_sessions, "sessions over the network, open or being attempted")                       \
  X(peers_on_detours, "peers that are reached by way of a relay")                                  \
  X(rtt_us, "the smoothed round trip over all of them, in microseconds")
// clang-format on

/// How things stand now, as against the running totals of `Statistics`.
struct Gauges {
#define SENNIT_FIELD(name, help) std::uint64_t name = 0;
  SENNIT_GAUGES(SENNIT_FIELD)
#undef SENNIT_FIELD
};

struct InspectedPeer {
  Peer peer = kUnlistedPeer;
  Address address;
  std::string trouble;  ///< What is wrong with the peer, in words. Empty if nothing is.
  std::string path;     ///< How the peer is reached and why, in words. Empty if by the direct path alone.
  std::uint64_t retransmissions = 0;
  std::uint64_t probes = 0;
  std::uint64_t sessions_failed = 0;
  std::uint64_t unacknowledged_bytes = 0;
  std::uint64_t rtt_us = 0;  ///< The smoothed round trip to the peer, in microseconds. 0 while no packets flow.
  std::uint64_t min_rtt_us = 0;
};

/// An operation that has not completed, or a message that no receive has taken.
struct InspectedOperation {
  std::string what;       ///< The operation in words, such as "send to peer 17 at 10.0.0.3:4000, tag 0x2a".
  std::string waits_for;  ///< What it is waiting for, such as "no matching receive".
  Peer peer = kAnyPeer;
  std::uint64_t size = 0;
  std::uint64_t age_ms = 0;
};

struct Inspection {
  Address address;
  std::string providers;
  Statistics statistics;
  Gauges gauges;
  /// The peers in most trouble: at most 8, the worst first. Healthy `shm` peers are never listed.
  std::vector<InspectedPeer> worst_peers;
  /// The oldest 16 sends and accesses, then the oldest 16 receives, then the oldest 16 unexpected messages.
  std::vector<InspectedOperation> waiting;
};

SENNIT_API std::string to_text(std::span<const Inspection> endpoints);
SENNIT_API std::string to_json(std::span<const Inspection> endpoints);
/// Writes the inspections in Prometheus's text format. Each sample has the label `endpoint`.
SENNIT_API std::string to_prometheus(std::span<const Inspection> endpoints);

}  // namespace sennit
