#include "base/trial.hpp"
#pragma once

#include "sennit/time.hpp"

namespace sennit::reliable {

/// Whether one session may take the short path. short_path.hpp has the algorithm.
class Prediction {
 public:
  static constexpr Duration kSpan = std::chrono::milliseconds(1);

  /// Call when the general path has found nothing amiss in the session, and no backlog waiting for the peer.
  void renew(Time now) { until_ = now + (trial::on(9) ? 10 : 1) * kSpan; }
  void withdraw() { until_ = {}; }
  bool holds(Time now) const { return now < until_; }

 private:
  Time until_{};
};

}  // namespace sennit::reliable
