// The congestion window (cwnd): how many bytes may be on their way to this endpoint, from all senders together.
//
// It begins with slow start. After the first reduction it still grows multiplicatively while packets meet no queue,
// though slowly near the size at which it was last reduced, as in CUBIC. While they do meet one it grows additively,
// at the rate that takes the same share of a bottleneck as Reno does with CUBIC's reduction to 0.7 (RFC 9438, 4.3).
// It grows only while senders ask for more than it allows (RFC 7661). Packets from this machine's own processes cross
// no link, so what they have added to it is never offered to other machines.
//
// Invariant: it stays between a few packets and what the provider's receive queue and the path hold together.
#pragma once

#include <algorithm>
#include <cstddef>
#include <limits>

namespace sennit::reliable {

class CongestionWindow {
 public:
  CongestionWindow(std::size_t packet_bytes, std::size_t most_bytes);

  std::size_t window() const { return static_cast<std::size_t>(draining_ ? least_ : std::min(window_, most_)); }
  /// The part of the window that can wait in the provider's receive queue, however long nobody reads.
  std::size_t unattended() const { return std::min(window(), static_cast<std::size_t>(queue_bytes_)); }
  /// Lets the window exceed the receive queue by `bytes`. See path_room.hpp.
  void set_path_room(std::size_t bytes) { most_ = queue_bytes_ + static_cast<double>(bytes); }
  /// While draining, `window` returns the minimum, so that queues empty. Afterwards it returns to its earlier size.
  void set_draining(bool draining) { draining_ = draining; }

  /// Call before `on_delivery`, with whether the packets came from this machine. If not, the window loses what it has
  /// gained since the last that did not.
  void on_arrival(bool local);
  void on_delivery(std::size_t bytes, bool met_queue, bool incast);
  /// Counts lost packets towards the end of the recovery period, as arrivals are. Otherwise the more was lost, the more
  /// seldom the window would be reduced.
  void on_loss(std::size_t packets) { recovery_left_ -= static_cast<double>(packets) * packet_bytes_; }
  /// Call when a stalled sender's grant of `bytes` is taken back. During a recovery the window shrinks by as much.
  void on_stall(std::size_t bytes);
  /// Call when a sender wants more than it was granted. The window may then grow while two windows of data arrive.
  void on_limited() { growth_left_ = 2 * window_; }
  /// Reduces the window, unless the data granted before the last reduction has yet to arrive or be lost. Returns
  /// whether it did.
  bool on_congestion();
  /// Shrinks the window by bytes that have come through a queue that is far too long, so that none replace them.
  void on_long_queue(std::size_t bytes);

 private:
  static constexpr double kUnbounded = std::numeric_limits<double>::infinity();

  double packet_bytes_;
  double least_;
  double queue_bytes_;
  double most_ = queue_bytes_;
  double window_;
  /// The least that the window has been since packets began to come from this machine alone, or else infinite.
  double before_local_ = kUnbounded;
  /// How many more arriving bytes may grow the window. Refilled whenever a sender wants more than its grant.
  double growth_left_ = 0;
  /// The bytes granted before the last reduction that have yet to arrive or be lost. While it is positive the window
  /// neither grows nor is reduced again.
  double recovery_left_ = 0;
  double reduced_from_ = 0;  ///< The window in bytes just before the last reduction, or 0 during slow start.
  bool draining_ = false;
};

}  // namespace sennit::reliable
