// How many bytes may be on their way to this endpoint at once, from all senders together: the budget for grants.
//
// The receiver decides, because only it sees an incast. Random loss is not congestion, so a loss cuts the budget only
// when it looks like a full queue, which is for `LossClassifier` to say.
// While queues are empty the budget grows quickly. While they are not it grows and shrinks as TCP's window does, so
// the two share a bottleneck. journal/congestion.md has the measurements.
#pragma once

#include <cstddef>
#include <cstdint>

#include "sennit/time.hpp"

namespace sennit::reliable {

class CongestionWindow {
 public:
  /// `most_bytes` is what the provider can hold.
  CongestionWindow(std::size_t packet_bytes, std::size_t most_bytes);

  std::size_t window() const { return static_cast<std::size_t>(window_); }

  /// Whether packets that arrived together, this much later than they could have, met a queue.
  static bool met_queue(Duration delay, std::size_t packets);

  void arrived(std::size_t bytes, bool met_queue, bool incast);
  /// A sender had to ask for more than it was given. Only a budget that is in use grows.
  void wanted() { growth_left_ = 2 * window_; }
  /// A gap that looked like a full queue has proved to be loss. Returns whether that cut the budget.
  bool overflowed();

 private:
  double packet_bytes_;
  double least_;
  double most_;
  double window_;
  double growth_left_ = 0;    ///< Bytes whose arrival may still grow the budget.
  double settling_ = 0;       ///< Bytes still to come that were granted before the last cut.
  double overflowed_at_ = 0;  ///< The budget before the last cut.
  bool slow_start_ = true;
};

}  // namespace sennit::reliable
