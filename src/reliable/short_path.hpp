// The short way for the commonest packet, in each direction, after TCP's header prediction (Jacobson, 1990).
//
// That packet is a whole turn: all that its sender had, under an ACK frame that reports no gap and asks for nothing.
// It tells nothing about the path that the one before it did not, so estimates, congestion control and proofs of life
// can do without it. The general path therefore takes one packet of a session in each millisecond, learns all that
// from it, and if nothing is amiss *predicts* that the session stays so. Until the prediction runs out, such packets
// only move the two streams on. journal/short-path-udp.md has the measurements.
//
// Invariant: whatever is not predicted leaves the session as it was, for `PacketInput` or `Transmitter`. The packets
// are the same either way, so a peer cannot tell which path they took.
#pragma once

#include "paths/paths.hpp"
#include "reliable/loss/probe_pacer.hpp"
#include "reliable/send/packet_builder.hpp"
#include "reliable/send/sent_records.hpp"
#include "reliable/session/active_sessions.hpp"

namespace sennit::reliable {

class ShortPath {
 public:
  /// `client` is the record handler of the transport's client.
  ShortPath(TransportClient& client, Sessions& sessions, ActiveSessions& active_sessions,
            const NetworkEstimates& network, const ProbePacer& pacer, SentRecords& records,
            PacketBuilder& packet_builder, PacketProtection& protection, paths::Paths& paths,
            const GrantScheduler& grants, Statistics& statistics)
      : client_(client),
        sessions_(sessions),
        active_sessions_(active_sessions),
        network_(network),
        pacer_(pacer),
        records_(records),
        packet_builder_(packet_builder),
        protection_(protection),
        paths_(paths),
        grants_(grants),
        statistics_(statistics) {}

  /// Takes the arrival in and returns true, if it is a predicted packet. Otherwise it changes nothing,
  /// except that it may have opened the packet, and then says so in `opened`.
  [[gnu::noinline]] bool receive(const Arrival& arrival, wire::Opened& opened, Time now);
  /// Gives the session its turn, if all of the client's `backlog` bytes fit in one predicted packet, and returns
  /// whether it did. If not, it may have pulled records into the stream.
  bool send(ActiveSession& active, std::uint64_t backlog, Time now);

 private:
  bool predicted(const ActiveSession& active, Time now) const {
    return active.prediction.holds(now) && active.session->usable() && !network_.lossy();
  }
  /// The stream bytes that fit in a short-path packet, leaving room for the envelope that some paths need.
  static std::size_t room_in_packet(const ActiveSession& active) {
    return active.mtu.lone_payload() - active.in.own_inbox.size_bytes() - wire::Envelope::kBytes;
  }
  void deliver(ActiveSession& active, ConstBytes data, Time now);
  /// Pulls records from the client until the unsent bytes would exceed `room`. Returns whether that took all that it
  /// had.
  bool pull_all(ActiveSession& active, std::size_t room);

  TransportClient& client_;
  Sessions& sessions_;
  ActiveSessions& active_sessions_;
  const NetworkEstimates& network_;
  const ProbePacer& pacer_;
  SentRecords& records_;
  PacketBuilder& packet_builder_;
  PacketProtection& protection_;
  paths::Paths& paths_;
  const GrantScheduler& grants_;
  Statistics& statistics_;
  std::vector<wire::Range> range_storage_;  ///< For the SACK blocks of a packet that turns out to be no whole turn.
};

}  // namespace sennit::reliable
