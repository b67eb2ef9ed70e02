#include "reliable/loss/loss_detector.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace sennit::reliable {
namespace {

// Bounds what a peer can make us keep by acknowledging every other byte. What is ignored is sent again.
constexpr std::size_t kMostSentRanges = 8192;
// A burst that is spread bears the time at which it left. That may be this much later than the time at which others
// joined the queue behind it, which is all that is known of those.
constexpr wire::Timestamp kLongestWaitForLane = std::chrono::milliseconds(2) / wire::kTick;

}  // namespace

void LossDetector::sent(wire::Range range, wire::Timestamp timestamp, bool spread) {
  SENNIT_ASSERT(sent_ranges_.empty() || sent_ranges_.back().range.end <= range.begin);
  if (!sent_ranges_.empty() && sent_ranges_.back().timestamp == timestamp &&
      sent_ranges_.back().range.end == range.begin && sent_ranges_.back().spread == spread) {
    sent_ranges_.back().range.end = range.end;
  } else {
    sent_ranges_.push_back({range, timestamp, State::in_flight, spread});
  }
}

std::uint64_t LossDetector::acknowledge(const wire::AckFrame& ack) {
  Progress progress{ack.echo};
  if (ack.echo) note_arrival({*ack.echo, 0}, progress);
  std::size_t at = remove({0, ack.cumulative_ack}, 0, progress);
  for (const wire::Range& range : ack.sack_blocks) {
    if (sent_ranges_.size() < kMostSentRanges) at = remove(range, at, progress);
  }

  const std::size_t reported = ack.more_sack_blocks ? at : sent_ranges_.size();
  for (SentRange& sent_range : std::span(sent_ranges_).first(reported)) {
    const Position position(sent_range.timestamp, sent_range.range.end);
    if (position > newest_arrived_ || sent_range.state >= State::within_reordering_window) continue;
    if (!sent_range.spread) {
      const bool on_its_lane = !striped_ || position <= progress.newest_on_lane[sent_range.timestamp % kLanes];
      sent_range.state = on_its_lane ? State::within_reordering_window : State::behind_other_lane;
    } else if (!ack.sack_blocks.empty() && sent_range.range.end <= ack.sack_blocks.back().begin) {
      sent_range.state = State::within_reordering_window;
    } else if (sent_range.timestamp + kLongestWaitForLane <= newest_arrived_.first) {
      sent_range.state = State::behind_other_lane;
    }
  }
  if (lost_ranges_ != 0) lost_ranges_ = std::ranges::count(sent_ranges_, State::lost, &SentRange::state);
  return progress.bytes;
}

bool LossDetector::acknowledge_in_order(wire::Offset cumulative_ack, wire::Timestamp echo) {
  auto left = sent_ranges_.begin();
  while (left != sent_ranges_.end() && left->range.end <= cumulative_ack) ++left;
  for (const SentRange& sent_range : std::span(left, sent_ranges_.end())) {
    if (sent_range.range.begin < cumulative_ack || sent_range.timestamp <= echo) return false;
  }
  sent_ranges_.erase(sent_ranges_.begin(), left);
  return true;
}

void LossDetector::note_arrival(Position position, Progress& progress) {
  newest_arrived_ = std::max(newest_arrived_, position);
  Position& on_lane = progress.newest_on_lane[position.first % kLanes];
  on_lane = std::max(on_lane, position);
}

std::size_t LossDetector::remove(wire::Range arrived, std::size_t at, Progress& progress) {
  while (at < sent_ranges_.size() && sent_ranges_[at].range.end <= arrived.begin) ++at;
  if (at < sent_ranges_.size() && sent_ranges_[at].range.begin < arrived.begin) {
    SentRange before = sent_ranges_[at];
    before.range.end = sent_ranges_[at].range.begin = arrived.begin;
    sent_ranges_.insert(sent_ranges_.begin() + static_cast<std::ptrdiff_t>(at++), before);
  }
  auto first = sent_ranges_.begin() + static_cast<std::ptrdiff_t>(at);
  auto last = first;
  for (; last != sent_ranges_.end() && last->range.begin < arrived.end; ++last) {
    progress.bytes += std::min(last->range.end, arrived.end) - last->range.begin;
    // If its last transmission is later than any that the peer has seen, an earlier copy arrived, which proves nothing.
    if (progress.echo && last->timestamp <= *progress.echo) {
      note_arrival({last->timestamp, std::min(last->range.end, arrived.end)}, progress);
    }
    if (last->range.end > arrived.end) {
      last->range.begin = arrived.end;
      break;
    }
  }
  sent_ranges_.erase(first, last);
  return at;
}

Time LossDetector::detect_lost(Time now, Duration reordering_window, Duration skew_window) {
  Time next = kNever;
  for (SentRange& sent_range : sent_ranges_) {
    if (sent_range.state == State::in_flight || sent_range.state == State::lost) continue;
    const Duration on_its_lane = striped_ && !sent_range.spread ? Duration::zero() : reordering_window;
    const Duration window = sent_range.state == State::behind_other_lane ? skew_window : on_its_lane;
    const Time due = wire::time_of(sent_range.timestamp) + window;
    if (window == Duration::zero() || due <= now) {
      sent_range.state = State::lost;
      ++lost_ranges_;
    } else {
      next = std::min(next, due);
    }
  }
  return next;
}

bool LossDetector::declare_tail_lost(std::size_t most_bytes, Time sent_by) {
  if (sent_ranges_.empty() || has_losses() || wire::time_of(sent_ranges_.back().timestamp) > sent_by) return false;
  const wire::Range all{sent_ranges_.front().range.begin, sent_ranges_.back().range.end};
  if (all.size() > most_bytes) return false;
  sent_ranges_ = {{all, sent_ranges_.back().timestamp, State::lost}};
  lost_ranges_ = 1;
  return true;
}

wire::Range LossDetector::first_loss() const {
  SENNIT_ASSERT(has_losses() && std::ranges::count(sent_ranges_, State::lost, &SentRange::state) == lost_ranges_);
  return std::ranges::find(sent_ranges_, State::lost, &SentRange::state)->range;
}

void LossDetector::retransmitted(std::size_t bytes, wire::Timestamp timestamp) {
  const auto lost = std::ranges::find(sent_ranges_, State::lost, &SentRange::state);
  SENNIT_ASSERT(lost != sent_ranges_.end() && bytes <= lost->range.size());
  const SentRange retransmission{{lost->range.begin, lost->range.begin + bytes}, timestamp};
  if (retransmission.range == lost->range) {
    *lost = retransmission;
    --lost_ranges_;
    return;
  }
  lost->range.begin = retransmission.range.end;
  const bool continues = lost != sent_ranges_.begin() && lost[-1].timestamp == timestamp &&
                         lost[-1].range.end == retransmission.range.begin;
  if (continues) {
    lost[-1].range.end = retransmission.range.end;
  } else {
    sent_ranges_.insert(lost, retransmission);
  }
}

}  // namespace sennit::reliable
