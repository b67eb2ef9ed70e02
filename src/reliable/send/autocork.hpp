// Whether the caller can be trusted to be back at once, so that things may be coalesced.
//
// A caller that posts many operations and then waits loses nothing if all but the first wait with it, and gains full
// bursts. One that is taking in a bulk burst of bulk loses nothing if its delivery ACKs wait for the end of it. But a
// caller that goes off to compute leaves them to the helper thread. So we bet that it comes back, and when it does not,
// we stop betting for twenty times as long as it stayed away: lost bets cost at most a twentieth of the time.
// journal/packing.md and journal/fewer-sends.md have the measurements.
#pragma once

#include <algorithm>
#include <utility>

#include "reliable/send/phase_predictor.hpp"
#include "reliable/send/post_batch.hpp"

namespace sennit::reliable {

class Autocork {
 public:
  static constexpr Duration kLongestDelay = std::chrono::microseconds(400);

  /// The transport is running. Settles the last bet.
  void called(Time now, bool by_post) {
    const Duration away = now - std::exchange(done_at_, now);
    by_post ? predictor_.posted(away) : predictor_.looked(away);
    if (!std::exchange(deferring_, false) || away <= kPromptReturn) return;
    penalty_until_ = now + kPenaltyFactor * std::min(away, kLongestAbsence);
  }

  /// This call spends about so long on sending, which is no absence of the caller's.
  void worked_for(Duration time) { done_at_ += time; }

  /// Small things in a run, such as the fan-out of a broadcast, never wait for each other's sake: only for bulk's.
  void sent_bulk(Time now, bool by_post) {
    saw_bulk(now);
    predictor_.sent_bulk();
    if (by_post) begin_bulk_run(now);
  }
  /// Whether what was just posted may wait.
  bool defers_post(const PostBatch& run, Time now) {
    in_bulk_run_ &= run.extend(latest_post_, now);
    if (predictor_.opens_exchange()) begin_bulk_run(now);
    if (!in_bulk_run_ || now < penalty_until_ || now - run_began_ > kLongestDelay) return false;
    return deferring_ = true;
  }
  /// All that was posted has left, so later posts of this run may wait afresh.
  void caught_up(Time now) {
    run_began_ = now;
    predictor_.caught_up();
  }

  void saw_bulk(Time now) { bulk_burst_until_ = now + kBulkBurst; }
  /// Whether delivery ACKs and acknowledgements may wait, given that the caller is not idle.
  bool in_bulk_burst(Time now) const { return now < bulk_burst_until_ && now >= penalty_until_; }
  /// The last packet had waited this long for us to read it.
  void saw_backlog(Duration age) { backlog_age_ = age; }
  Duration backlog_age() const { return std::min(backlog_age_, kMostBacklog); }
  void defer() { deferring_ = true; }

 private:
  static constexpr Duration kPromptReturn = std::chrono::microseconds(200);
  static constexpr Duration kLongestAbsence = std::chrono::milliseconds(2);  // By then the helper has come.
  static constexpr int kPenaltyFactor = 20;
  static constexpr Duration kMostBacklog = std::chrono::milliseconds(1);
  static constexpr Duration kBulkBurst = std::chrono::microseconds(400);

  void begin_bulk_run(Time now) {
    if (!std::exchange(in_bulk_run_, true)) run_began_ = now;
  }

  PhasePredictor predictor_;
  Duration backlog_age_{};
  Time done_at_{};  ///< When the last call returned, at a guess.
  PostBatch::Latest latest_post_;
  Time run_began_{};
  Time bulk_burst_until_{};
  Time penalty_until_{};
  bool in_bulk_run_ = false;
  bool deferring_ = false;
};

}  // namespace sennit::reliable
