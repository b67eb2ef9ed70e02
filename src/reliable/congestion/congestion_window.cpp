#include "reliable/congestion/congestion_window.hpp"

#include <algorithm>

namespace sennit::reliable {
namespace {

using std::chrono::microseconds;

// All from journal/congestion.md.
constexpr double kInitialWindow = 64 << 10;
constexpr double kLeastPackets = 6;
constexpr double kCut = 0.7;
constexpr double kLargeWindow = 256 << 10;  // Grown while all was well, and likely far too large once it is not.
constexpr double kLargeCut = 0.5;
constexpr double kGrowthWhenEmpty = 1.0 / 8;     // Of the budget, for each budget that arrives.
constexpr double kGrowthNearTrouble = 1.0 / 50;  // The same, near the budget that last overflowed.
constexpr double kPacketsWhenQueued = 0.5;       // Likewise. With `kCut`, the same share as Reno takes.
constexpr double kPacketsInIncast = 0.125;       // Half of that share, for half as many drops.
constexpr Duration kQueueDelay = microseconds(50);
constexpr Duration kDelayPerPacket = microseconds(5);  // A burst waits for itself.

}  // namespace

CongestionWindow::CongestionWindow(std::size_t packet_bytes, std::size_t most_bytes)
    : packet_bytes_(static_cast<double>(packet_bytes)),
      least_(kLeastPackets * packet_bytes_),
      most_(std::max(least_, static_cast<double>(most_bytes))),
      window_(std::clamp(kInitialWindow, least_, most_)) {}

bool CongestionWindow::met_queue(Duration delay, std::size_t packets) {
  return delay > kQueueDelay + static_cast<std::int64_t>(packets) * kDelayPerPacket;
}

void CongestionWindow::arrived(std::size_t bytes, bool met_queue, bool incast) {
  const auto size = static_cast<double>(bytes);
  if (settling_ > 0) {
    settling_ -= size;
    return;
  }
  if (growth_left_ <= 0) return;
  growth_left_ -= size;
  const double packets_when_queued = incast ? kPacketsInIncast : kPacketsWhenQueued;
  const bool near_trouble = !incast && window_ > overflowed_at_ * kCut && window_ < overflowed_at_ / kCut;
  const double when_empty = slow_start_ ? 1 : near_trouble ? kGrowthNearTrouble : kGrowthWhenEmpty;
  window_ = std::min(most_, window_ + size * (met_queue ? packets_when_queued * packet_bytes_ / window_ : when_empty));
}

bool CongestionWindow::overflowed() {
  if (settling_ > 0) return false;
  slow_start_ = false;
  settling_ = window_;
  overflowed_at_ = window_;
  window_ = std::max(least_, window_ * (window_ > kLargeWindow ? kLargeCut : kCut));
  return true;
}

}  // namespace sennit::reliable
