#include "reliable/congestion/loss_classifier.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sennit::reliable {
namespace {

// From journal/incast.md and journal/fewer-sends.md.
constexpr double kMemoryLosses = 8;  // The estimate covers so many, within these bounds in packets.
constexpr double kLeastMemory = 1024, kMostMemory = 32768;
constexpr double kLossOfOverflow = 0.1;  // On top of the path's own.
constexpr double kLeastLoss = 0.001;
constexpr double kEnoughEvidence = 4.5;  // Odds of 90 to 1: just below what one loss gives at `kLeastLoss`.
constexpr double kChanceOfGap = 1e-4;

}  // namespace

void LossClassifier::learn(double arrived, double missing) {
  const double packets = weight_ + arrived + missing;
  // The lower bound keeps it out of denormal numbers, which are slow, and the upper one keeps logarithms finite.
  random_loss_ = std::clamp((random_loss_ * weight_ + missing) / packets, 1e-9, 0.6);
  weight_ = std::min(packets, std::clamp(kMemoryLosses / random_loss_, kLeastMemory, kMostMemory));
}

bool LossClassifier::observe(std::size_t arrived, std::size_t missing, std::size_t longest_gap, bool met_queue) {
  const auto good = static_cast<double>(arrived), bad = static_cast<double>(missing);
  const bool too_long = too_long_for_chance(longest_gap);
  const bool last_met_queue = arrived + missing != 0 ? std::exchange(last_met_queue_, met_queue) : met_queue;
  if (!(heavy_loss() ? last_met_queue : met_queue)) {
    learn(good, too_long ? 1 : bad);
    return too_long;
  }
  if (missing == 0 && evidence_ == 0) return false;
  const double own = std::max(random_loss_, kLeastLoss), overflowing = own + kLossOfOverflow;
  const double for_loss = std::log(overflowing / own), for_arrival = std::log((1 - overflowing) / (1 - own));
  // An overflow may have begun at the longest gap, whatever came before it.
  evidence_ = std::max(evidence_ + good * for_arrival + bad * for_loss, static_cast<double>(longest_gap) * for_loss);
  // Where anything is lost at random, chance often puts losses close together.
  const double enough = kEnoughEvidence * (random_loss_ > kLeastLoss / 3 ? 3 : 1);
  if (!too_long && evidence_ < enough) return false;
  // Under heavy loss that takes hundreds of packets, so an overflow that goes on need not be proved again in full.
  evidence_ = own < kLossOfOverflow ? 0 : std::min(evidence_, enough - kEnoughEvidence);
  return true;
}

bool LossClassifier::too_long_for_chance(std::size_t missing) const {
  return missing > 1 && std::pow(std::max(random_loss_, kHeavyLoss), static_cast<double>(missing - 1)) < kChanceOfGap;
}

}  // namespace sennit::reliable
