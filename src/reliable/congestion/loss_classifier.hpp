// Tells a queue that overflows from a path that loses packets at random.
//
// It learns the path's own loss rate from packets that met no queue, much as TCP Veno does. Loss among those that did
// meet one is evidence of overflow only as far as it exceeds that rate, and the evidence is summed until chance is no
// longer a likely cause (Page's CUSUM test). So on a clean path one loss is enough, as it is for TCP; at 1% it takes
// several close together, and at 30% dozens. A gap too long for chance counts whatever the delay, since some queues are
// too short to measure.
//
// A run's own delay depends on its gaps: the more of a burst is lost, the later in it the first arrival stands. Under
// heavy loss that alone would show an overflow every few hundred packets, so the run before then says whether there is
// a queue. See journal/heavy-loss.md.
//
// Invariant: packets that met a queue never change the estimate of random loss.
#pragma once

#include <cstddef>
#include <utility>

namespace sennit::reliable {

class LossClassifier {
 public:
  /// Takes in a run in which `arrived` packets came and `missing` did not, at most `longest_gap` of them in a row.
  /// Returns whether the losses show that a queue has overflowed.
  bool observe(std::size_t arrived, double missing, std::size_t longest_gap, bool met_queue);
  double random_loss() const { return random_loss_; }
  /// Whether the estimated rate of random loss is above 2%, at which mistaking congestion for it would be costly.
  bool heavy_loss() const { return random_loss_ > kHeavyLoss; }
  bool loses_much() const;
  /// Whether, since the last call, the estimate has been found far too low, and so recent overflows doubtful.
  bool take_jump() { return std::exchange(jumped_, false); }

 private:
  static constexpr double kHeavyLoss = 0.02;

  void learn(double arrived, double missing);
  bool too_long_for_chance(std::size_t missing) const;

  double random_loss_ = 0;
  /// How many packets the estimate `random_loss_` is averaged over. It grows with each sample, up to a limit.
  double weight_ = 128;
  /// The packets without a queue since the estimate was last checked against them, and how many of them were lost.
  double recent_packets_ = 0, recent_missing_ = 0;
  double all_loss_ = 0;  ///< A moving average of the loss among all packets, with or without a queue.
  /// The log-likelihood ratio that recent losses come from an overflow and not from chance. Reset when it is enough.
  double evidence_ = 0;
  bool jumped_ = false;  ///< What `take_jump` will return.
  bool last_met_queue_ = false;  ///< Of the last run in which any packet arrived or was missing.
};

}  // namespace sennit::reliable
