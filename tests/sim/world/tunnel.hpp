#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <unordered_map>

#include "sennit/time.hpp"

namespace sennit::sim {

/// A process on a host's only core that carries all of its packets, in and out, in turn. Each takes the same time
/// whatever its size, and counts in the queue as a full one.
class Tunnel {
 public:
  explicit Tunnel(Duration packet_time) : packet_time_(packet_time) {}

  std::size_t queued_bytes(Time now) const { return std::max(idle_at_ - now, Duration{}) / packet_time_ * kFullBytes; }
  /// The part of that which the host itself has sent.
  std::size_t outgoing_bytes(Time now) const {
    return (departures_.end() - std::ranges::upper_bound(departures_, now)) * kFullBytes;
  }

  /// These queue a packet, and return when it is through.
  Time carry(Time now) { return idle_at_ = std::max(idle_at_, now) + packet_time_; }
  Time carry_out(Time now) {
    departures_.erase(departures_.begin(), std::ranges::upper_bound(departures_, now));
    return departures_.emplace_back(carry(now));
  }

  /// Notes that the queue had no room for a packet, and returns for how long that has been happening.
  Duration overflowed(Time now) {
    if (now - last_overflow_ > kRespite) first_overflow_ = now;
    last_overflow_ = now;
    return now - first_overflow_;
  }
  void silence(std::uint32_t other_host, Time until) { silent_until_[other_host] = until; }
  bool is_silent(std::uint32_t other_host, Time now) const {
    const auto found = silent_until_.find(other_host);
    return found != silent_until_.end() && now < found->second;
  }

 private:
  /// An overload has ended when the queue has not overflowed for this long.
  static constexpr Duration kRespite = std::chrono::milliseconds(500);
  static constexpr std::size_t kFullBytes = 1500;

  Duration packet_time_;
  Time idle_at_{};
  std::deque<Time> departures_;
  Time first_overflow_{}, last_overflow_{};
  std::unordered_map<std::uint32_t, Time> silent_until_;
};

}  // namespace sennit::sim
