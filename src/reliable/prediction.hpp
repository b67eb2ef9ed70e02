#pragma once

#include <utility>

#include "sennit/time.hpp"

namespace sennit::reliable {

/// Whether one session may take the short path. short_path.hpp has the algorithm.
class Prediction {
 public:
  static constexpr Duration kSpan = std::chrono::milliseconds(1);

  /// Call when the general path has found nothing amiss in the session, and no backlog waiting for the peer.
  void renew(Time now) { until_ = now + kSpan; }
  void withdraw() { until_ = {}; }
  bool holds(Time now) const { return now < until_; }

  /// Call when the client has put records straight into the session's stream.
  void note_pushed() { pushed_ = true; }
  /// Whether the client has pushed records since the last call. They must leave in the session's next turn.
  bool take_pushed() { return std::exchange(pushed_, false); }

 private:
  Time until_{};
  bool pushed_ = false;
};

}  // namespace sennit::reliable
