// The receive path for a run of packets of one session that arrived together.
//
// The packets are opened together. Their bytes go through reassembly to the client, a whole train at a time, and their
// ACK frames go to the send side. What needs doing only once for the run, such as congestion control, grants, timers
// and the ACK, waits for `finish`. That is how a merged burst of 44 packets comes to cost little more than its bytes.
//
// Invariant: nothing in a packet reaches the client or the session's state before its checksum or tag has been checked,
// and nothing but its timestamp unless it is known to be younger than the peer timeout.
#pragma once

#include <vector>

#include "reliable/congestion/congestion_monitor.hpp"
#include "reliable/lifecycle/hello_sender.hpp"
#include "reliable/send/sent_records.hpp"
#include "reliable/session/active_sessions.hpp"

namespace sennit::reliable {

class PacketInput {
 public:
  class Run;

  PacketInput(TransportClient& client, Sessions& sessions, ActiveSessions& active_sessions,
              PacketProtection& protection, PagePool& pages, SentRecords& records, ProofOfLife& proof_of_life,
              HelloSender& hellos, const paths::Paths& paths, CongestionMonitor& congestion, GrantScheduler& grants,
              NetworkEstimates& network, ReadyList& ready_list, Statistics& statistics, Tracer tracer)
      : client_(client),
        sessions_(sessions),
        active_sessions_(active_sessions),
        protection_(protection),
        pages_(pages),
        records_(records),
        proof_of_life_(proof_of_life),
        hellos_(hellos),
        paths_(paths),
        congestion_(congestion),
        grants_(grants),
        network_(network),
        ready_list_(ready_list),
        statistics_(statistics),
        tracer_(tracer) {}

  /// What `LaneInput` knows of the arrival that it is handing in.
  struct FromLane {
    lanes::SharedCopies* copies = nullptr;  ///< Null unless it is handing one in.
    std::optional<std::size_t> lane;        ///< The lane to leave copies to, if they may be left to any.
  };
  FromLane from_lane;
  /// The session whose peer has last been seen to send by lanes, until `LaneInput` resets it to 0.
  std::uint64_t spread_session = 0;

 private:
  TransportClient& client_;
  Sessions& sessions_;
  ActiveSessions& active_sessions_;
  PacketProtection& protection_;
  PagePool& pages_;
  SentRecords& records_;
  ProofOfLife& proof_of_life_;
  HelloSender& hellos_;
  const paths::Paths& paths_;
  CongestionMonitor& congestion_;
  GrantScheduler& grants_;
  NetworkEstimates& network_;
  ReadyList& ready_list_;
  Statistics& statistics_;
  Tracer tracer_;
  std::vector<wire::Range> range_storage_;  ///< Room for the SACK blocks of the packet that is being parsed.
};

/// The packets of one session that arrived together. Call `take` until none is left, and then `finish`.
class PacketInput::Run {
 public:
  Run(PacketInput& rx, PeerIndex peer, Time arrived, Time now);

  /// Takes in the first packet, and those that are opened with it. Returns how many that makes. `known` is what has
  /// been opened of their arrival already, if anything.
  std::size_t take(Bytes packets, std::size_t packet_bytes, const wire::Opened& known);
  /// Call if a switch has marked the run's packets with ECN's "congestion experienced".
  void saw_ecn_mark() { sample_.ecn_marked = true; }
  /// Whether any packet has been authentic, new and young enough.
  bool took_any() const { return sample_.packets != 0; }
  /// Call first if the packet has come in a fan-in bundle, with its label.
  void came_in_bundle(std::uint8_t label) { bundle_label_ = label; }
  /// `bundle` is what is known of the fan-in bundle in which the packet came.
  void finish(CongestionSample* bundle = nullptr);

 private:
  wire::Opened open(Bytes packets, std::size_t packet_bytes) const;
  /// Learns what the packet shows of the peer's clock, and returns whether it is young enough to be taken in.
  bool is_recent(const wire::SessionPacket& packet);
  void refuse_old(const wire::Header& header);
  /// Each returns whether the packet was new data that came in order and left no gap, so that a train may follow it.
  bool take_intact(ConstBytes packet);
  bool take_data(const wire::SessionPacket& packet, wire::Timestamp timestamp);
  /// Takes in up to `count` packets that continue such a packet's train, and returns how many. They can tell nothing
  /// that it did not, so they only add their bytes.
  std::size_t take_train(ConstBytes packets, std::size_t packet_bytes, std::size_t count);
  void deliver(ConstBytes bytes);
  /// Acts on the ACK frame of a packet with this timestamp. `alone` is true if the packet holds no stream bytes.
  void take_ack(const wire::AckFrame& ack, wire::Timestamp timestamp, bool alone);
  void obey(wire::AckRequest ack_request);
  /// Whether operations wait for a dormant session that has carried none of them.
  bool asks_whether_lapsed() const;
  /// Lets the session take the short path for the next millisecond if nothing is amiss, and bars it if there is a gap.
  void predict();
  bool is_striped();
  /// Whether the peer's lanes may have overtaken each other, and ours have not put the packets back in order.
  bool is_unsorted() const { return active_.in.spread && rx_.from_lane.copies == nullptr; }
  void take_striped(const wire::Header& header, bool overtaken, wire::Timestamp timestamp);
  void observe_congestion(CongestionSample* bundle);
  void note_gap(std::uint64_t bytes);
  void schedule_ack(AckUrgency urgency) { urgency_ = std::max(urgency_, urgency); }

  PacketInput& rx_;
  ActiveSession& active_;
  PeerClock& peer_clock_;
  RecordReader reader_;
  Time arrived_;
  Time now_;

  CongestionSample sample_;  ///< What the run's valid packets show about congestion, added up until `finish`.
  wire::Timestamp last_timestamp_ = 0;
  AckUrgency urgency_ = AckUrgency::none;
  std::optional<std::uint8_t> bundle_label_;
  bool saw_ack_frame_ = false;
  /// Whether an ACK in this run echoed a new timestamp and proved the peer alive, as the short path requires.
  bool learnt_all_ = false;
};

}  // namespace sennit::reliable
