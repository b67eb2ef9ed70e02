#include "reliable/loss_recovery.hpp"

#include <algorithm>

namespace sennit::reliable {
namespace {

// Bounds what a peer can make us keep by acknowledging every other byte. Ranges that are not heeded are sent again.
constexpr std::size_t kMostFlights = 8192;

}  // namespace

void LossRecovery::sent(wire::Range range, wire::Stamp stamp) {
  if (!flights_.empty() && flights_.back().stamp == stamp && flights_.back().range.end == range.begin) {
    flights_.back().range.end = range.end;
  } else {
    flights_.push_back({range, stamp});
  }
}

bool LossRecovery::acknowledge(const wire::Control& control) {
  if (control.echo) newest_arrived_ = std::max(newest_arrived_, {*control.echo, 0});
  bool any = false;
  std::size_t at = remove({0, control.received}, 0, control.echo, any);
  for (const wire::Range& range : control.ranges) {
    if (flights_.size() < kMostFlights) at = remove(range, at, control.echo, any);
  }

  const std::size_t reported = control.more_ranges ? at : flights_.size();
  for (Flight& flight : std::span(flights_).first(reported)) {
    const bool overtaken = std::pair(flight.stamp, flight.range.end) <= newest_arrived_;
    if (overtaken && flight.fate == Fate::flying) flight.fate = Fate::suspect;
  }
  if (lost_runs_ != 0) lost_runs_ = std::ranges::count(flights_, Fate::lost, &Flight::fate);
  return any;
}

std::size_t LossRecovery::remove(wire::Range arrived, std::size_t at, std::optional<wire::Stamp> echo, bool& any) {
  while (at < flights_.size() && flights_[at].range.end <= arrived.begin) ++at;
  if (at < flights_.size() && flights_[at].range.begin < arrived.begin) {
    Flight before = flights_[at];
    before.range.end = flights_[at].range.begin = arrived.begin;
    flights_.insert(flights_.begin() + static_cast<std::ptrdiff_t>(at++), before);
  }
  auto first = flights_.begin() + static_cast<std::ptrdiff_t>(at);
  auto last = first;
  for (; last != flights_.end() && last->range.begin < arrived.end; ++last) {
    any = true;
    // Under a later stamp than the peer has seen, it was an earlier copy that arrived.
    if (echo && last->stamp <= *echo) {
      newest_arrived_ = std::max(newest_arrived_, {last->stamp, std::min(last->range.end, arrived.end)});
    }
    if (last->range.end > arrived.end) {
      last->range.begin = arrived.end;
      break;
    }
  }
  flights_.erase(first, last);
  return at;
}

Time LossRecovery::judge_suspects(Time now, Duration patience) {
  Time next = kNever;
  for (Flight& flight : flights_) {
    if (flight.fate != Fate::suspect) continue;
    const Time due = wire::time_of(flight.stamp) + patience;
    if (patience == Duration::zero() || due <= now) {
      flight.fate = Fate::lost;
      ++lost_runs_;
    } else {
      next = std::min(next, due);
    }
  }
  return next;
}

bool LossRecovery::presume_tail_lost(std::size_t most_bytes, Time sent_by) {
  if (flights_.empty() || has_losses() || wire::time_of(flights_.back().stamp) > sent_by) return false;
  const wire::Range all{flights_.front().range.begin, flights_.back().range.end};
  if (all.size() > most_bytes) return false;
  flights_ = {{all, flights_.back().stamp, Fate::lost}};
  lost_runs_ = 1;
  return true;
}

wire::Range LossRecovery::first_loss() const { return std::ranges::find(flights_, Fate::lost, &Flight::fate)->range; }

void LossRecovery::repaired(std::size_t bytes, wire::Stamp stamp) {
  const auto lost = std::ranges::find(flights_, Fate::lost, &Flight::fate);
  const Flight repair{{lost->range.begin, lost->range.begin + bytes}, stamp};
  if (repair.range == lost->range) {
    *lost = repair;
    --lost_runs_;
    return;
  }
  lost->range.begin = repair.range.end;
  const bool continues =
      lost != flights_.begin() && lost[-1].stamp == stamp && lost[-1].range.end == repair.range.begin;
  if (continues) {
    lost[-1].range.end = repair.range.end;
  } else {
    flights_.insert(lost, repair);
  }
}

}  // namespace sennit::reliable
