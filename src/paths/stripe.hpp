// Spreads one peer's bulk over several pairs of adapters, a whole burst at a time so that offload still works.
//
// Bursts are dealt out by weighted fair queueing. While bulk flows, every pair is pinged in rounds. The pings of a
// round leave together and are answered together, so the difference in their round trips is the difference in the
// queues. A pair whose queue is longer loses some of its weight, until each carries what it can. A pair that misses
// rounds which another answers carries nothing until it answers again.
//
// Bursts that go by lanes are also dealt out among a pair's flows, in turn, since a network may cap each flow, and an
// adapter hashes flows onto its queues. Those flows are pinged in the same rounds, and used only while they answer.
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "base/assert.hpp"
#include "paths/path.hpp"
#include "sennit/time.hpp"

namespace sennit::paths {

class Stripe {
 public:
  /// Makes a lane for each candidate. `working` is known to work, and replaces the candidate with the same ends.
  Stripe(const std::vector<Path>& candidates, const Path& working);

  /// Chooses the lane for a burst of this size, and counts the bytes against it. Lane 0 is the path that was known to
  /// work.
  std::uint8_t next(std::size_t bytes, Time now);
  void charge(std::uint8_t lane, std::size_t bytes) {
    SENNIT_ASSERT(lane < lanes_.size() && lanes_[lane].weight > 0);
    lanes_[lane].virtual_bytes += static_cast<double>(bytes) / lanes_[lane].weight;
  }
  /// Chooses the flow for the lane's next burst.
  std::uint8_t next_flow(std::uint8_t lane);
  const Path& path_of(std::uint8_t lane) const { return lanes_[lane].path; }
  /// Begins a round of pings if one is due, by calling `ping` for each pair. A pair that is down tries the next of its
  /// `flows`.
  void run(Time now, std::size_t flows, const std::function<void(const Path&)>& ping);
  /// Call when the answer to a ping that left at `sent` has come back on this path.
  void take_pong(const Path& path, Time sent, Time arrived);

  std::size_t paths_up() const;
  std::size_t paths() const { return lanes_.size(); }

 private:
  static constexpr int kMissesUntilDown = 2;
  static constexpr std::size_t kMostFlows = 8;

  struct Lane {
    Path path;
    double weight = 1;
    /// The bytes that the lane has been given, divided by its weight. The lane with the least gets the next burst.
    double virtual_bytes = 0;
    /// The round trip of the lane's ping in the present round, or `kForever` until it is answered.
    Duration round_trip = kForever;
    Time pinged_at{};
    int misses = kMissesUntilDown;
    /// One bit for each flow that has answered since the present round began, or in either round before.
    std::array<std::uint16_t, kMissesUntilDown + 1> flows_up{};
    std::uint8_t last_flow = 0;

    bool up() const { return misses < kMissesUntilDown; }
  };

  void end_round(Duration fastest);
  void ping_flows(Time now, std::size_t flows, const std::function<void(const Path&)>& ping);
  Lane& least_loaded();

  std::vector<Lane> lanes_;  ///< One lane for each pair of adapters. The first is the one that was known to work.
  Time round_began_{};
  Time used_at_{};
  std::size_t bursts_on_flows_ = 0;  ///< How often `next_flow` has been called since flows were last pinged.
  Time flows_pinged_at_{};
};

}  // namespace sennit::paths
