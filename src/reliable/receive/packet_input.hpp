#pragma once

#include <vector>

#include "reliable/session/active_sessions.hpp"

namespace sennit::reliable {

/// Takes in a run of packets of one session that arrived together. Each is checked before anything is done with it.
/// What needs doing only once, such as grants, timers and the acknowledgement, waits for `finish`.
class PacketInput {
 public:
  PacketInput(SharedState& shared, ActiveSessions& active_sessions, PeerIndex peer,
              std::vector<wire::Range>& range_storage, Time arrived, Time now);

  void take(Bytes packet);
  void finish();

 private:
  bool unseal(Bytes& packet);
  void take_data(const wire::SessionPacket& packet, wire::Timestamp timestamp);
  void take_ack(const wire::AckFrame& ack, wire::Timestamp timestamp);
  void obey(wire::AckRequest ack_request);
  /// Tells the budget what the run's delay and gaps say about queues.
  void judge_congestion();
  void note_gap(std::uint64_t bytes);
  void schedule_ack(AckUrgency urgency) { urgency_ = std::max(urgency_, urgency); }

  SharedState& shared_;
  ActiveSessions& active_sessions_;
  ActiveSession& active_;
  RecordReader reader_;
  std::vector<wire::Range>& range_storage_;
  Time arrived_;
  Time now_;

  std::size_t packets_ = 0;  ///< That were sound.
  std::size_t leading_ = 0;  ///< First copies at the front of the stream. Only their loss shows as a new gap.
  std::size_t missing_ = 0;  ///< Packets, in gaps that are new.
  std::size_t new_bytes_ = 0;
  std::size_t longest_gap_ = 0;
  wire::Timestamp last_timestamp_ = 0;
  AckUrgency urgency_ = AckUrgency::none;

  bool saw_retransmission_ = false;
};

}  // namespace sennit::reliable
