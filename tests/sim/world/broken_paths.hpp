// Paths between live hosts that do not work: flows that a dead link in an equal-cost group drops, pairs of hosts that
// cannot reach each other, and tunnels that open slowly on first use and close when idle. Which paths are affected is
// a hash of the seed, so every shard of a simulation agrees.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <unordered_map>

#include "sennit/time.hpp"

namespace sennit::sim {

struct PathFaults {
  double broken_flows = 0;  ///< The share of flows that lose every packet. A flow has one direction.
  double cut_pairs = 0;     ///< The share of pairs of hosts that cannot reach each other.
  bool one_way = false;     ///< Such a pair is cut only from the lower host to the higher.
  std::optional<std::uint8_t> unplugged_rail{};  ///< Host 0's adapter on it loses every packet.
  Duration after{};                              ///< The faults above begin so long after the start,
  Duration last_for = kForever;                  ///< and heal so much later.
  /// If not 0, packets between two hosts are held until the path opens, at a random time up to so long after its
  /// first use by either.
  Duration longest_opening{};
  Duration idle_close = kForever;  ///< A path that neither host has used for so long must be opened again.
  std::uint64_t seed = 1;
};

class BrokenPaths {
 public:
  BrokenPaths(const PathFaults& faults, Time start) : faults_(faults), begin_(start + faults.after) {}

  /// `flow` is any number that differs between the flows from one host to the other.
  bool drops(std::uint32_t from_host, std::uint32_t to_host, std::uint8_t rail, std::uint64_t flow, Time now) const;
  /// `host` sends to `other` or receives from it. Returns when the path between them is open.
  Time use(std::uint32_t host, std::uint32_t other, Time now);

 private:
  struct Tunnel {
    Time opens, used;
  };

  /// A number in [0, 1) that depends only on the seed and the arguments.
  double draw(std::uint64_t purpose, std::uint32_t first_host, std::uint32_t second_host) const;

  PathFaults faults_;
  Time begin_;
  std::unordered_map<std::uint64_t, Tunnel> tunnels_;  ///< Each host keeps its own end.
};

}  // namespace sennit::sim
