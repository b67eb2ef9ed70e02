#include "reliable/congestion/policer.hpp"

#include <cmath>

#include "reliable/congestion/grant_pacer.hpp"

namespace sennit::reliable {
namespace {

// All from journal/pacing.md. An interval is long enough to measure both loss and goodput.
constexpr std::uint64_t kPacketsInInterval = 1024, kPacketsInLongInterval = 128;
constexpr Duration kLongInterval = std::chrono::milliseconds(20);
// A longer silence is a pause or an outage, and says nothing about a rate.
constexpr Duration kLongestGap = std::chrono::milliseconds(10);
constexpr int kRoundTripsInSample = 4;
constexpr double kHeavyLoss = 0.08, kLightLoss = kHeavyLoss / 4;
constexpr double kTrialRate = 7.0 / 8, kLimitGrowth = 33.0 / 32, kHighestLimit = 2;
constexpr std::uint32_t kIntervalsBeforeTrial = 4, kMostFailedTrials = 5;

/// A short interval often has more than light loss by chance, so it must have two standard deviations more.
bool has_loss_returned(double lost, double sent) {
  const double expected = kLightLoss * sent;
  return lost > std::min(expected + 2 * std::sqrt(expected), std::max(expected, kLightLoss * kPacketsInInterval));
}

}  // namespace

bool Policer::on_arrival(const CongestionSample& sample, bool met_queue, Time arrived) {
  // The loss has turned out to be one sender's, so it is no reason to limit the others.
  if (sample.has_own_losses) state_.limit.set(0);
  const Time last = state_.busy_until.get();
  if (arrived > last && state_.busy_until.replace(last, sample.more_to_come ? arrived : Time{}) && last != Time{})
    state_.busy.add(std::min(arrived - last, sample.path_rtt + kLongestGap));
  state_.bytes.add(sample.new_bytes);
  if (!met_queue) state_.lost.add(sample.missing);
  const std::uint64_t sent = state_.sent.add(sample.leading + sample.missing);
  const Time began = state_.began_at.get();
  // Once the limit has passed the policer's rate, there is no need to go on losing until the interval is full.
  const bool is_over_rate = state_.limit.get() != 0 && state_.trial_left.get() == 0 &&
                            static_cast<double>(state_.lost.get()) > kLightLoss * kPacketsInInterval;
  if (!is_over_rate && sent < (arrived - began < kLongInterval ? kPacketsInInterval : kPacketsInLongInterval))
    return false;
  if (arrived - began <= kRoundTripsInSample * sample.path_rtt || !state_.began_at.replace(began, arrived))
    return false;

  // Goodput is measured over all the lossy intervals in a row, since repairs come in later ones than their gaps.
  const std::chrono::duration<double> busy = std::max(state_.busy.get(), Duration(1));
  const bool began_trial = end_interval({.sent = static_cast<double>(state_.sent.take() + 1),
                                         .lost = static_cast<double>(state_.lost.take()),
                                         .goodput = static_cast<double>(state_.bytes.get()) / busy.count()});
  if (state_.lossy_intervals.get() <= 1) {
    state_.busy.set({});
    state_.bytes.set(0);
  }
  return began_trial;
}

bool Policer::end_interval(const Interval& interval) {
  const auto [sent, lost, goodput] = interval;
  const double limit = state_.limit.get(), loss = lost / sent;
  if (limit == 0) {
    // The pacer cannot try a lower rate than its least. Such a trickle is what an outage lets through.
    const bool is_suspect = loss > kHeavyLoss && goodput >= GrantPacer::kLeastRate;
    state_.lossy_intervals.set(is_suspect ? state_.lossy_intervals.get() + 1 : 0);
    if (state_.lossy_intervals.get() < kIntervalsBeforeTrial << (2 * state_.failed_trials.get())) return false;
    state_.suspected_rate.set(goodput);
    state_.confirmed.set(false);
  } else if (const std::uint32_t left = state_.trial_left.get(); left != 0) {
    state_.trial_left.set(left - 1);
    if (left > 1) return false;
    const bool failed = loss > kLightLoss, passed_last = state_.passed_trial.get();
    state_.passed_trial.set(!failed);
    // The policer's bucket may only have been too empty for a burst.
    if (failed && passed_last) {
      begin_trial();
      return true;
    }
    state_.failed_trials.set(failed ? std::min(state_.failed_trials.get() + 1, kMostFailedTrials) : 0);
    if (failed || !state_.confirmed.get()) state_.limit.set(failed ? 0 : kHighestLimit * state_.suspected_rate.get());
    return false;
  } else if (!has_loss_returned(lost, sent)) {
    // The further the limit is past the suspected rate, the likelier it is that there is no policer any more.
    const double suspected = state_.suspected_rate.get();
    const double higher = std::max(limit * kLimitGrowth, limit + (limit - suspected) / 4);
    state_.limit.set(limit > kHighestLimit * suspected ? 0 : higher);
    return false;
  } else {
    state_.confirmed.set(true);
  }
  begin_trial();
  return true;
}

void Policer::begin_trial() {
  state_.lossy_intervals.set(0);
  state_.trial_left.set(2);  // The first still has the losses of what was granted before.
  state_.limit.set(kTrialRate * state_.suspected_rate.get());
}

}  // namespace sennit::reliable
