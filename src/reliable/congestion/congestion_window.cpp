#include "reliable/congestion/congestion_window.hpp"

#include <algorithm>
#include <utility>
#include "base/trial.hpp"

#include "base/assert.hpp"

namespace sennit::reliable {
namespace {

// All from journal/congestion.md.
constexpr double kLeastPackets = 6;
// A window this large has grown while nothing was lost, and is likely far too large. It is reduced twice over.
constexpr double kLargeWindow = 256 << 10;

}  // namespace

CongestionWindow::CongestionWindow(std::size_t packet_bytes, std::size_t most_bytes)
    : packet_bytes_(static_cast<double>(packet_bytes)),
      least_(TRIAL(CW, kLeastPackets) * packet_bytes_),
      queue_bytes_(std::max(least_, static_cast<double>(most_bytes))),
      window_(std::clamp(kInitialWindow, least_, most_)) {}

void CongestionWindow::on_arrival(bool local) {
  before_local_ = std::min(before_local_, window_);
  if (!local) window_ = std::exchange(before_local_, kUnbounded);
}

void CongestionWindow::on_delivery(std::size_t bytes, bool met_queue, bool incast) {
  const auto size = static_cast<double>(bytes);
  if (recovery_left_ > 0) {
    recovery_left_ -= size;
    return;
  }
  if (growth_left_ <= 0 || draining_ || window_ >= most_) return;
  growth_left_ -= size;
  const bool near_last = !incast && window_ > reduced_from_ * kReduction && window_ < reduced_from_ / kReduction;
  const double without_queue = reduced_from_ == 0 ? 1 : near_last ? kGrowthNearLastReduction : kGrowth;
  // A quarter of the growth takes half of Reno's share, and so halves an incast's drops.
  const double with_queue = kPacketsWhenQueued / (incast ? 4 : 1) * packet_bytes_ / window_;
  window_ = std::min(most_, window_ + size * (met_queue ? with_queue : without_queue));
  SENNIT_ASSERT(least_ <= window_ && window_ <= most_);
}

void CongestionWindow::on_stall(std::size_t bytes) {
  if (recovery_left_ > 0) on_long_queue(bytes);
}

void CongestionWindow::on_long_queue(std::size_t bytes) {
  window_ = std::max(least_, std::min(window_, most_) - static_cast<double>(bytes));
}

bool CongestionWindow::on_congestion() {
  if (recovery_left_ > 0) return false;
  recovery_left_ = reduced_from_ = window_ = std::min(window_, most_);
  window_ = std::max(least_, window_ * kReduction * (window_ > kLargeWindow ? kReduction : 1));
  SENNIT_ASSERT(least_ <= window_ && window_ <= reduced_from_);
  return true;
}

}  // namespace sennit::reliable
