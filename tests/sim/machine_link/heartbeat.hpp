// What one machine tells another in the trial of the machine link (journal/machine-link.md).
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "sennit/time.hpp"

namespace sennit::sim::machine_link {

inline constexpr std::uint32_t kMostProcesses = 256;

/// Every period of the link is a fraction of the peer timeout.
struct Timing {
  Duration timeout;
  /// Keeps the interval at its longest, however near the deadline. That takes half of the packets in an outage. It
  /// is off because live machines are then given up under heavy loss. Turn it on to repeat journal/machine-link.md.
  bool fixed_interval = false;

  /// How often the machine's speaker wakes, and the unit of a stall's length in a heartbeat.
  Duration tick() const { return timeout / 128; }
  /// Between two heartbeats, when the deadline is so far away.
  Duration interval(Duration remaining) const { return std::max(tick(), (fixed_interval ? timeout : remaining) / 16); }
  /// How often every other process wakes.
  Duration longest_interval() const { return interval(timeout); }
};

struct Heartbeat {
  /// Its size in the network: the least in which data can travel, so a path that drops data drops it too.
  static constexpr std::size_t kPaddedBytes = 512;
  static constexpr std::uint8_t kExited = 255;

  Time sent;        ///< By the sender's clock.
  Time echo;        ///< The latest `sent` that the sender has had from the receiver.
  Duration held{};  ///< For how long it has had that.
  bool wants_answer = false;
  /// For each of the sender's processes, the ticks for which it has been stopped, or `kExited`.
  std::array<std::uint8_t, kMostProcesses> stalls{};
};
static_assert(sizeof(Heartbeat) <= Heartbeat::kPaddedBytes);

}  // namespace sennit::sim::machine_link
