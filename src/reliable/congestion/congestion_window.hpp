// The congestion window (cwnd): how many bytes may be on their way to this endpoint, from all senders together.
//
// It begins with slow start. After the first reduction it still grows multiplicatively while packets meet no queue,
// though slowly near the size at which it was last reduced, as in CUBIC. While they do meet one it grows additively,
// at the rate that takes the same share of a bottleneck as Reno does with CUBIC's reduction to 0.7 (RFC 9438, 4.3).
// It grows only while senders ask for more than it allows (RFC 7661).
//
// Invariant: it stays between a few packets and what the provider's receive queue holds.
#pragma once

#include <cstddef>

namespace sennit::reliable {

class CongestionWindow {
 public:
  CongestionWindow(std::size_t packet_bytes, std::size_t most_bytes);

  std::size_t window() const { return static_cast<std::size_t>(draining_ ? least_ : window_); }
  /// While this is set, the window is at its minimum. Afterwards it is as it was.
  void set_draining(bool draining) { draining_ = draining; }

  void on_delivery(std::size_t bytes, bool met_queue, bool incast);
  /// Packets that are lost have left the network too. If only arrivals ended a recovery, then the more was lost, the
  /// more seldom the window would be reduced.
  void on_loss(std::size_t packets) { recovery_left_ -= static_cast<double>(packets) * packet_bytes_; }
  /// So much of a grant has been taken back. During a recovery the network is the likely cause, so nobody else gets it.
  void on_stall(std::size_t bytes);
  /// A sender had to ask for more than it was given.
  void on_limited() { growth_left_ = 2 * window_; }
  /// Returns whether the window was reduced, which it is not until the data granted before the last reduction has come
  /// or been lost.
  bool on_congestion();

 private:
  double packet_bytes_;
  double least_;
  double most_;
  double window_;
  double growth_left_ = 0;    ///< Bytes whose arrival may still grow the window.
  double recovery_left_ = 0;  ///< Bytes still to come that were granted before the last reduction.
  double reduced_from_ = 0;   ///< The window before the last reduction; 0 during slow start.
  bool draining_ = false;
};

}  // namespace sennit::reliable
