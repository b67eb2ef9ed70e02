// How often a member passes news on.
//
// When a rack is lost, hundreds of accusations are made within a second, so they are flooded in batches, as are spares.
// Overloaded machines raise and refute questions without end, and every member of every machine handles each batch.
// That must not overload the others too. So a member has a token bucket, which one failure does not empty, and which
// fills the more slowly the more members share its machine. See journal/growing.md and journal/full-size.md.
#pragma once

#include <algorithm>
#include <cstddef>

#include "sennit/time.hpp"

namespace sennit::membership {

class FloodPace {
 public:
  explicit FloodPace(std::size_t slots) : least_gap_(std::min<Duration>(kGapPerSlot * slots, kLongestLeastGap)) {}

  /// Notes a flood, and returns when the next may leave. `patience` is the silence after which a contact is overdue.
  Time note_flood(Time now, std::size_t members_on_machine, Duration patience) {
    // Other reports wait for the flood, and one to a silent contact must be acknowledged in a quarter of the patience.
    const Duration lasting_gap = std::min<Duration>(kLastingGapPerMember * members_on_machine, patience / 8);
    full_at_ = std::max(full_at_, now) + lasting_gap;
    return now + std::max(least_gap_, std::min(lasting_gap, full_at_ - now - kBucket));
  }

 private:
  // Votes wait for the batch too, and a small job has few accusations to gather.
  static constexpr Duration kGapPerSlot = std::chrono::microseconds(250);
  static constexpr Duration kLongestLeastGap = std::chrono::milliseconds(50);
  static constexpr Duration kLastingGapPerMember = std::chrono::milliseconds(1);
  static constexpr Duration kBucket = std::chrono::seconds(4);

  Duration least_gap_;
  Time full_at_{};  ///< When the bucket will be full again, if nothing more is flooded.
};

}  // namespace sennit::membership
