#include "reliable/congestion.hpp"

#include <algorithm>

namespace sennit::reliable {
namespace {

using std::chrono::microseconds;

// All from journal/congestion.md.
constexpr double kFirstBudget = 64 << 10;
constexpr double kLeastPackets = 6;
constexpr double kCut = 0.7;
constexpr double kLargeBudget = 256 << 10;  // Grown while all was well, and likely far too large once it is not.
constexpr double kLargeCut = 0.5;
constexpr double kGrowthWhenEmpty = 1.0 / 8;     // Of the budget, for each budget that arrives.
constexpr double kGrowthNearTrouble = 1.0 / 50;  // The same, near the budget that last overflowed.
constexpr double kPacketsWhenQueued = 0.5;       // Likewise. With `kCut`, the same share as Reno takes.
constexpr double kPacketsWhenCrowded = 0.125;    // Half of that share, for half as many drops.
constexpr Duration kQueueDelay = microseconds(50);
constexpr Duration kDelayPerPacket = microseconds(5);  // A burst waits for itself.

}  // namespace

Congestion::Congestion(std::size_t packet_bytes, std::size_t most_bytes)
    : packet_bytes_(static_cast<double>(packet_bytes)),
      least_(kLeastPackets * packet_bytes_),
      most_(std::max(least_, static_cast<double>(most_bytes))),
      budget_(std::clamp(kFirstBudget, least_, most_)) {}

bool Congestion::met_queue(Duration delay, std::size_t packets) {
  return delay > kQueueDelay + static_cast<std::int64_t>(packets) * kDelayPerPacket;
}

void Congestion::arrived(std::size_t bytes, bool met_queue, bool crowded) {
  const auto size = static_cast<double>(bytes);
  if (settling_ > 0) {
    settling_ -= size;
    return;
  }
  if (growth_left_ <= 0) return;
  growth_left_ -= size;
  const double packets_when_queued = crowded ? kPacketsWhenCrowded : kPacketsWhenQueued;
  const bool near_trouble = !crowded && budget_ > overflowed_at_ * kCut && budget_ < overflowed_at_ / kCut;
  const double when_empty = starting_ ? 1 : near_trouble ? kGrowthNearTrouble : kGrowthWhenEmpty;
  budget_ = std::min(most_, budget_ + size * (met_queue ? packets_when_queued * packet_bytes_ / budget_ : when_empty));
}

bool Congestion::overflowed() {
  if (settling_ > 0) return false;
  starting_ = false;
  settling_ = budget_;
  overflowed_at_ = budget_;
  budget_ = std::max(least_, budget_ * (budget_ > kLargeBudget ? kLargeCut : kCut));
  return true;
}

}  // namespace sennit::reliable
