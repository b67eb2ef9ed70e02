// Tells a queue that overflows from a path that loses packets at random.
//
// It learns the path's own loss rate from packets that met no queue, as TCP Veno does. Loss among packets that did meet
// one is evidence of overflow only as far as it exceeds that rate, and the evidence is summed until chance is no longer
// a likely cause (Page's CUSUM test). So on a clean path one loss is enough, as it is for TCP; at 1% it takes several
// close together, and at 30% dozens. A gap too long for chance counts whatever the delay, since some queues are too
// short to measure.
//
// Delay can mislead: a queue that has been full since the first packet looks like no queue at all. So heavy loss is
// believed to be random only as far as it has also been seen with the congestion window at its minimum, much as BBR
// drains the path before it trusts a minimum RTT.
//
// Invariant: `random_loss` never exceeds a few percent plus what was lost at the minimum window, with a margin.
#pragma once

#include <cstddef>

namespace sennit::reliable {

class LossClassifier {
 public:
  /// So many packets have arrived, with `missing` between them and at most `longest_gap` of those in a row. Returns
  /// whether that shows an overflow.
  bool observe(std::size_t arrived, std::size_t missing, std::size_t longest_gap, bool met_queue,
               bool window_is_least = true);
  double random_loss() const { return unqueued_.rate; }

 private:
  /// A running mean of the share of packets that are lost.
  struct LossRate {
    double rate = 0;
    double weight = 128;  ///< In packets.

    void add(double arrived, double missing, double most_weight);
  };

  bool too_long_for_chance(std::size_t missing) const;

  LossRate unqueued_;
  LossRate at_least_window_;
  double evidence_ = 0;  ///< The logarithm of how much better an overflow explains the latest packets.
};

}  // namespace sennit::reliable
