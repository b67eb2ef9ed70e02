// One turn of one active session, like one call of a QUIC stack's packet builder.
//
// A turn pulls records from the client as far as the peer's grant allows, and then sends the ranges that were lost, the
// new data, and an ACK frame. The frame rides in the last packet, where there is usually room for it.
//
// Invariant: a turn's data shares one timestamp and leaves in order of offset, and an ACK frame that travels alone
// after it has a later timestamp. Loss detection relies on both.
#pragma once

#include "reliable/lifecycle/proof_of_life.hpp"
#include "reliable/send/packet_builder.hpp"
#include "reliable/send/sent_records.hpp"
#include "reliable/tracer.hpp"

namespace sennit::reliable {

class Transmitter {
 public:
  Transmitter(TransportClient& client, Sessions& sessions, SentRecords& records, PacketBuilder& packet_builder,
              PacketProtection& protection, paths::Paths& paths, ProofOfLife& proof_of_life,
              const GrantScheduler& grants, Statistics& statistics, Tracer tracer)
      : client_(client),
        sessions_(sessions),
        records_(records),
        packet_builder_(packet_builder),
        protection_(protection),
        paths_(paths),
        proof_of_life_(proof_of_life),
        grants_(grants),
        statistics_(statistics),
        tracer_(tracer) {}

  /// Gives the session a turn, with at most `most_packets` of new data. Returns whether it could send more at once.
  /// With `may_hand_over`, a lane may seal and send it. The packet builder must then be idle.
  bool run(ActiveSession& active, std::size_t most_packets, Time now, bool may_hand_over = false);
  /// Sends an ACK frame alone, with the request that ends the session.
  void send_last(ActiveSession& active, wire::AckRequest last_request, Time now);

 private:
  class Turn;

  TransportClient& client_;
  Sessions& sessions_;
  SentRecords& records_;
  PacketBuilder& packet_builder_;
  PacketProtection& protection_;
  paths::Paths& paths_;
  ProofOfLife& proof_of_life_;
  const GrantScheduler& grants_;
  Statistics& statistics_;
  Tracer tracer_;
};

}  // namespace sennit::reliable
