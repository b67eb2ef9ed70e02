// Loss detection for the bytes sent to one peer, by time and not by counting duplicate ACKs, as in RACK (RFC 8985).
//
// There is one entry for each range of unacknowledged bytes that left together, so a burst costs what a packet does. A
// range is lost once the peer has seen something that left after it (a higher timestamp, or a higher offset under the
// same timestamp) and the reordering window has passed. That window is zero until the peer reports reordering. As in
// QUIC (RFC 9002, 6.2), a timeout declares no window lost: it sends a probe, whose ACK is such later evidence.
//
// Bursts that are striped over several adapters overtake each other all the time. Such a session writes each burst's
// *lane*, which stands for the adapter that it leaves by, into the low bits of its timestamps, and only something later
// on the same lane is prompt evidence of loss.
//
// Bursts that are *spread*, or sent by several threads, leave at times that are not known here, and the peer puts them
// back in order before it reports them. So for them only a higher offset is prompt evidence.
//
// Invariant: the entries are disjoint and in order of offset, and hold every byte that is sent and not acknowledged.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "wire/session_packet.hpp"

namespace sennit::reliable {

class LossDetector {
 public:
  static constexpr wire::Timestamp kLanes = 4;

  /// Call when the session starts to use several adapters. From then on a timestamp modulo `kLanes` names its lane.
  void begin_striping() { striped_ = true; }
  bool striped() const { return striped_; }

  void sent(wire::Range range, wire::Timestamp timestamp, bool spread = false);

  /// Forgets the ranges that the frame acknowledges, and marks as overtaken those that left before something that has
  /// arrived. Returns how many bytes were newly acknowledged.
  std::uint64_t acknowledge(const wire::AckFrame& ack);
  /// A quick `acknowledge` for a frame without SACK blocks. Does nothing and returns false if the frame ends within a
  /// range, or leaves unacknowledged anything sent by `echo`, which may be lost.
  bool acknowledge_in_order(wire::Offset cumulative_ack, wire::Timestamp echo);
  /// Declares lost the overtaken ranges that left at least `reordering_window` ago, or `skew_window` ago if they were
  /// overtaken only on other lanes. One adapter of several keeps its order. Returns when to call again.
  Time detect_lost(Time now, Duration reordering_window, Duration skew_window = {});
  /// If all that is in flight spans at most `most_bytes` and left by `sent_by`, declares it lost.
  bool declare_tail_lost(std::size_t most_bytes, Time sent_by);

  bool has_losses() const { return lost_ranges_ != 0; }
  /// The lost range of the stream with the lowest offset. Call it only if `has_losses`.
  wire::Range first_loss() const;
  /// Call when the first `bytes` of `first_loss` have been sent again, under `timestamp`.
  void retransmitted(std::size_t bytes, wire::Timestamp timestamp);

  bool empty() const { return sent_ranges_.empty(); }
  /// Whether the oldest unacknowledged bytes were last sent at or before `timestamp`.
  bool awaited_since(wire::Timestamp timestamp) const {
    return !sent_ranges_.empty() && sent_ranges_.front().timestamp <= timestamp;
  }

 private:
  enum class State : std::uint8_t { in_flight, behind_other_lane, within_reordering_window, lost };
  struct SentRange {
    wire::Range range;
    wire::Timestamp timestamp = 0;
    State state = State::in_flight;
    bool spread = false;
  };

  /// A point in the order of sending: the timestamp of a transmission, and the stream offset at which it ends.
  using Position = std::pair<wire::Timestamp, wire::Offset>;
  /// What one ACK frame has shown.
  struct Progress {
    std::optional<wire::Timestamp> echo;
    std::array<Position, kLanes> newest_on_lane{};
    std::uint64_t bytes = 0;
  };

  /// Removes `arrived` from `sent_ranges_`, searching from index `at`. Returns the index of the first entry beyond it.
  std::size_t remove(wire::Range arrived, std::size_t at, Progress& progress);
  void note_arrival(Position position, Progress& progress);

  /// The ranges that are sent and not acknowledged. They are disjoint, and in order of offset.
  std::vector<SentRange> sent_ranges_;
  std::uint32_t lost_ranges_ = 0;
  /// The most recently sent data that is known to have arrived. Anything sent before it that is still missing may be
  /// lost.
  Position newest_arrived_{};
  bool striped_ = false;
};

}  // namespace sennit::reliable
