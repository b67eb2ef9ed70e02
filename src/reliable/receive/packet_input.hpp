// The receive path for a run of packets of one session that arrived together.
//
// Each packet is verified, its bytes go through reassembly to the client, and its ACK frame goes to the send side. What
// needs doing only once for the run, such as congestion control, grants, timers and the ACK, waits for `finish`. That
// is how a merged burst of 44 packets comes to cost little more than its bytes.
//
// Invariant: nothing in a packet reaches the client or the session's state before its checksum or tag has been checked.
#pragma once

#include <vector>

#include "reliable/session/active_sessions.hpp"

namespace sennit::reliable {

class PacketInput {
 public:
  PacketInput(SharedState& shared, ActiveSessions& active_sessions, PeerIndex peer,
              std::vector<wire::Range>& range_storage, Time arrived, Time now);

  void take(Bytes packet);
  /// A switch has marked these packets with ECN's "congestion experienced".
  void saw_ecn_mark() { sample_.ecn_marked = true; }
  void finish();

 private:
  /// Verifies the packet, and decrypts it if need be.
  bool unseal(Bytes& packet);
  void take_data(const wire::SessionPacket& packet, wire::Timestamp timestamp);
  /// `alone`: the packet holds no stream bytes.
  void take_ack(const wire::AckFrame& ack, wire::Timestamp timestamp, bool alone);
  void take_padded_probe(const wire::AckFrame& ack);
  void note_path_works(bool proves_life);
  void obey(wire::AckRequest ack_request);
  /// Tells congestion control about the run's delay, gaps and marks.
  void judge_congestion();
  /// Opens the short path for a while, or closes it.
  void predict();
  bool is_striped();
  void take_striped(const wire::Header& header, bool overtaken, wire::Timestamp timestamp);
  void note_gap(std::uint64_t bytes);
  void schedule_ack(AckUrgency urgency) { urgency_ = std::max(urgency_, urgency); }

  SharedState& shared_;
  ActiveSessions& active_sessions_;
  ActiveSession& active_;
  RecordReader reader_;
  std::vector<wire::Range>& range_storage_;
  Time arrived_;
  Time now_;

  CongestionSample sample_;  ///< Of the packets that were sound.
  wire::Timestamp last_timestamp_ = 0;
  AckUrgency urgency_ = AckUrgency::none;
  bool saw_ack_frame_ = false;
  bool learnt_all_ = false;  ///< A new echo has measured the path, and has proved the peer alive.
};

}  // namespace sennit::reliable
