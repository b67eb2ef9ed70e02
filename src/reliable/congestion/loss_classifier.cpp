#include "reliable/congestion/loss_classifier.hpp"

#include <algorithm>
#include <cmath>

namespace sennit::reliable {
namespace {

// From journal/incast.md and journal/fewer-sends.md.
constexpr double kMemoryLosses = 8;  // The estimate covers so many, within these bounds in packets.
constexpr double kLeastMemory = 1024, kMostMemory = 32768;
constexpr double kLossOfOverflow = 0.1;  // On top of the path's own.
constexpr double kLeastLoss = 0.001;
constexpr double kLightLoss = 0.02;      // So much is believed to be random without a check.
constexpr double kEnoughEvidence = 4.5;  // Odds of 90 to 1: just below what one loss gives at `kLeastLoss`.
constexpr double kChanceOfGap = 1e-4;

}  // namespace

void LossClassifier::LossRate::add(double arrived, double missing, double most_weight) {
  const double packets = weight + arrived + missing;
  // The lower bound keeps it out of denormal numbers, which are slow, and the upper one keeps logarithms finite.
  rate = std::clamp((rate * weight + missing) / packets, 1e-9, 0.6);
  weight = std::min(packets, most_weight);
}

bool LossClassifier::observe(std::size_t arrived, std::size_t missing, std::size_t longest_gap, bool met_queue,
                             bool window_is_least) {
  const auto good = static_cast<double>(arrived), bad = static_cast<double>(missing);
  const bool too_long = too_long_for_chance(longest_gap);
  if (window_is_least) at_least_window_.add(good, too_long ? 1 : bad, kLeastMemory / 4);
  if (!met_queue) {
    unqueued_.add(good, too_long ? 1 : bad, std::clamp(kMemoryLosses / unqueued_.rate, kLeastMemory, kMostMemory));
    const double believable = kLightLoss + 1.5 * at_least_window_.rate;
    const bool unbelievable = unqueued_.rate > believable;
    if (unbelievable) unqueued_.rate = believable;
    return too_long || unbelievable;
  }
  if (missing == 0 && evidence_ == 0) return false;
  const double own = std::max(unqueued_.rate, kLeastLoss), overflowing = own + kLossOfOverflow;
  const double for_loss = std::log(overflowing / own), for_arrival = std::log((1 - overflowing) / (1 - own));
  // An overflow may have begun at the longest gap, whatever came before it.
  evidence_ = std::max(evidence_ + good * for_arrival + bad * for_loss, static_cast<double>(longest_gap) * for_loss);
  // Where a little is lost at random, chance often puts four losses close together.
  const bool some_loss = unqueued_.rate > kLeastLoss / 3 && own < kLossOfOverflow;
  if (!too_long && evidence_ < kEnoughEvidence * (some_loss ? 3 : 1)) return false;
  evidence_ = 0;
  return true;
}

bool LossClassifier::too_long_for_chance(std::size_t missing) const {
  return missing > 1 && std::pow(std::max(unqueued_.rate, kLightLoss), static_cast<double>(missing - 1)) < kChanceOfGap;
}

}  // namespace sennit::reliable
