// Gives up ECN or segmentation offload towards a machine whose path may be dropping what uses them, and takes each up
// again once it has been shown to pass. QUIC validates ECN in the same way (RFC 9000, section 13.4.2).
//
// Only data uses these features. Hellos, pure ACKs and path trials never do, so a session opens and is answered on any
// path. When data keeps getting lost, the feature is suspended, and pings that use it are sent at growing gaps. The
// first pong ends the suspension. So where the loss had another cause, a suspension lasts for one round trip.
// A path may drop only bursts above some size, so the ping for offload is as large as any burst that was lost.
#pragma once

#include <optional>
#include <unordered_map>

#include "paths/path.hpp"
#include "sennit/time.hpp"

namespace sennit::paths {

/// The machines towards which one feature is suspended.
class FeatureValidation {
 public:
  bool allows(const Address& peer) const { return suspended_.empty() || !suspended_.contains(machine_of(peer)); }
  bool allows_all() const { return suspended_.empty(); }

  /// Suspends the feature towards the peer's machine, and returns whether it was in use. `suspect_bytes` were in
  /// flight.
  bool suspend(const Address& peer, std::size_t suspect_bytes = 0) {
    const auto [entry, is_new] = suspended_.try_emplace(machine_of(peer));
    entry->second.suspect_bytes = std::max(entry->second.suspect_bytes, suspect_bytes);
    return is_new;
  }
  std::size_t suspect_bytes(const Address& peer) const { return suspended_.at(machine_of(peer)).suspect_bytes; }

  /// Whether to send the peer a ping that uses the feature, and bears the timestamp of `now`.
  bool poll_ping(const Address& peer, Time now) {
    const auto found = suspended_.find(machine_of(peer));
    if (found == suspended_.end() || now < found->second.pinged_at + found->second.gap) return false;
    found->second.pinged_at = now;
    found->second.gap = std::clamp(2 * found->second.gap, kShortestGap, kLongestGap);
    return true;
  }

  void on_pong(const Address& peer, wire::Timestamp echo) {
    const auto found = suspended_.find(machine_of(peer));
    if (found == suspended_.end() || wire::timestamp_of(found->second.pinged_at) != echo) return;
    passed_at_ = found->second.pinged_at;
    suspended_.erase(found);
  }
  /// Whether a ping to any machine has passed so lately that losses probably have another cause.
  bool has_just_passed(Time now) const { return passed_at_ && now - *passed_at_ < kJustPassed; }

 private:
  static constexpr Duration kShortestGap = std::chrono::milliseconds(5), kLongestGap = std::chrono::seconds(30);

  static constexpr Duration kJustPassed = std::chrono::seconds(1);

  struct Suspension {
    Time pinged_at{};               ///< When the latest ping was sent. Only its pong counts.
    Duration gap{};                 ///< The least time from that ping to the next.
    std::size_t suspect_bytes = 0;  ///< No burst that was lost can have been larger.
  };

  std::unordered_map<Machine, Suspension> suspended_;
  std::optional<Time> passed_at_;
};

}  // namespace sennit::paths
