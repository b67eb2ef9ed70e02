#pragma once

#include <vector>

#include "reliable/links.hpp"

namespace sennit::reliable {

/// Takes in a run of packets of one session that arrived together. Each is checked before anything is done with it.
/// What needs doing only once, such as grants, timers and the acknowledgement, waits for `finish`.
class Intake {
 public:
  Intake(Commons& commons, Links& links, PeerIndex peer, std::vector<wire::Range>& range_storage, Time arrived,
         Time now);

  void take(Bytes packet);
  void finish();

 private:
  bool unseal(Bytes& packet);
  void take_data(const wire::SessionPacket& packet, wire::Stamp stamp);
  void take_control(const wire::Control& control, wire::Stamp stamp);
  void obey(wire::Ask ask);
  /// Tells the budget what the run's delay and gaps say about queues.
  void judge_congestion();
  void note_gap(std::uint64_t bytes);
  void owe(Urgency urgency) { urgency_ = std::max(urgency_, urgency); }

  Commons& commons_;
  Links& links_;
  Link& link_;
  RecordReader reader_;
  std::vector<wire::Range>& range_storage_;
  Time arrived_;
  Time now_;

  std::size_t packets_ = 0;  ///< That were sound.
  std::size_t leading_ = 0;  ///< First copies at the front of the stream. Only their loss shows as a new gap.
  std::size_t missing_ = 0;  ///< Packets, in gaps that are new.
  std::size_t new_bytes_ = 0;
  std::size_t longest_gap_ = 0;
  wire::Stamp last_stamp_ = 0;
  Urgency urgency_ = Urgency::none;

  bool repaired_ = false;
};

}  // namespace sennit::reliable
