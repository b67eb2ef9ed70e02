// Tells a queue that overflows from a path that loses packets at random.
//
// A queue overflows only when it is at its longest, and random loss strikes whatever the delay. So the classifier learns
// the path's own loss rate from the packets that were delayed least, much as TCP Veno does. Loss among the others is
// evidence of overflow only as far as it exceeds that rate, and the evidence is summed until chance is no longer a likely
// cause (Page's CUSUM test). On a clean path one loss in a queue is enough, as it is for TCP; at 1% it takes several
// close together, and at 30% dozens. A gap too long for chance counts whatever the delay, since some queues are too
// short to measure.
//
// Invariant: loss among packets with a typical or high delay never raises the estimate of random loss. So a queue that
// has been full since the first packet, and therefore looks like none, cannot pass its drops off as random.
#pragma once

#include <cstddef>

namespace sennit::reliable {

class LossClassifier {
 public:
  enum class Delay {
    low,      ///< Well below the recent mean.
    typical,  ///< Not low, but too little to prove a queue.
    queued,
  };

  /// So many packets have arrived, with `missing` between them and at most `longest_gap` of those in a row. Returns
  /// whether that shows an overflow.
  bool observe(std::size_t arrived, std::size_t missing, std::size_t longest_gap, Delay delay);
  double random_loss() const { return random_loss_; }

 private:
  void learn(double arrived, double missing);
  bool too_long_for_chance(std::size_t missing) const;

  double random_loss_ = 0;
  double weight_ = 128;  ///< Of that estimate, in packets.
  double evidence_ = 0;  ///< The logarithm of how much better an overflow explains the latest packets.
};

}  // namespace sennit::reliable
