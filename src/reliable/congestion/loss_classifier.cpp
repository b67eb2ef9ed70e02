#include "reliable/congestion/loss_classifier.hpp"

#include <algorithm>
#include <cmath>
#include <utility>
#include "base/trial.hpp"

namespace sennit::reliable {
namespace {

// From journal/incast.md and journal/fewer-sends.md.
constexpr double kMemoryLosses = 8;  // The estimate covers so many, within these bounds in packets.
constexpr double kLeastMemory = 1024, kMostMemory = 32768;
constexpr double kShortMemory = 64;
constexpr double kLossOfOverflow = 0.1;  // On top of the path's own.
constexpr double kLeastLoss = 0.001, kMostLoss = 0.6;
constexpr double kEnoughEvidence = 4.5;  // Odds of 90 to 1: just below what one loss gives at `kLeastLoss`.
// Where anything is lost at random, chance often puts losses close together.
constexpr double kEvidenceAmidLoss = 3 * kEnoughEvidence;
constexpr double kChanceOfGap = 1e-4;

/// The log-likelihood ratio that packets are lost at the `rate`, and not at the `other` one.
double evidence_for(double rate, double other, double arrived, double missing) {
  return arrived * std::log((1 - rate) / (1 - other)) + missing * std::log(rate / other);
}

}  // namespace

void LossClassifier::learn(double arrived, double missing) {
  const double packets = weight_ + arrived + missing;
  // The lower bound keeps it out of denormal numbers, which are slow, and the upper one keeps logarithms finite.
  random_loss_ = std::clamp((random_loss_ * weight_ + missing) / packets, 1e-9, kMostLoss);
  weight_ = std::min(packets, std::clamp(kMemoryLosses / random_loss_, kLeastMemory, kMostMemory));

  recent_packets_ += arrived + missing;
  recent_missing_ += missing;
  const double believed = std::max(random_loss_, kHeavyLoss);
  if (TRIAL(JUMP, 1) && recent_missing_ > (believed + kLossOfOverflow / 2) * recent_packets_) {
    const double recent = std::min(recent_missing_ / recent_packets_, kMostLoss);
    if (evidence_for(recent, believed, recent_packets_ - recent_missing_, recent_missing_) < kEvidenceAmidLoss) return;
    random_loss_ = recent;
    weight_ = recent_packets_;
    jumped_ = true;
  }
  recent_packets_ = recent_missing_ = 0;
}

bool LossClassifier::observe(std::size_t arrived, double missing, std::size_t longest_gap, bool met_queue) {
  const auto good = static_cast<double>(arrived), bad = static_cast<double>(missing);
  const bool too_long = too_long_for_chance(longest_gap);
  const bool last_met_queue = arrived + missing != 0 ? std::exchange(last_met_queue_, met_queue) : met_queue;
  const bool queued = loses_much() ? last_met_queue : met_queue;
  all_loss_ = (all_loss_ * kShortMemory + (too_long ? 1 : bad)) / (kShortMemory + good + bad);
  if (!queued) {
    learn(good, too_long ? 1 : bad);
    return too_long;
  }
  if (missing == 0 && evidence_ == 0) return false;
  // An estimate from few packets may be too low by much of what is looked for, so its standard error is added.
  const double error = TRIAL(SIG, 1) && random_loss_ > kLossOfOverflow ? std::sqrt(random_loss_ * (1 - random_loss_) / weight_) : 0;
  const double own = std::max(random_loss_ + error, kLeastLoss), overflowing = own + kLossOfOverflow;
  const double for_loss = std::log(overflowing / own), for_arrival = std::log((1 - overflowing) / (1 - own));
  // An overflow may have begun at the longest gap, whatever came before it.
  evidence_ = std::max(evidence_ + good * for_arrival + bad * for_loss, static_cast<double>(longest_gap) * for_loss);
  const double enough = random_loss_ > kLeastLoss / 3 ? kEvidenceAmidLoss : kEnoughEvidence;
  if (!too_long && evidence_ < enough) return false;
  if (TRIAL(WT, 0) && all_loss_ > kLossOfOverflow) weight_ = std::min(weight_, kShortMemory);
  // Under heavy loss that takes hundreds of packets, so an overflow that goes on need not be proved again in full.
  evidence_ = own < kLossOfOverflow ? 0 : std::min(evidence_, enough - kEnoughEvidence);
  return true;
}

bool LossClassifier::loses_much() const { return heavy_loss() || (TRIAL(AL, 0) && all_loss_ > kLossOfOverflow); }

bool LossClassifier::too_long_for_chance(std::size_t missing) const {
  return missing > 1 && std::pow(std::max(random_loss_, kHeavyLoss), static_cast<double>(missing - 1)) < kChanceOfGap;
}

}  // namespace sennit::reliable
