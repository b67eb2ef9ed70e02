// Which of the bytes sent to one peer are still on their way, and which are lost.
//
// It keeps one entry for each run of unacknowledged bytes that left together, so a burst costs what a packet does. A
// run is lost once the peer has seen something that left after it: a higher stamp, or a higher offset under the same
// stamp. If the path reorders packets, it is first given that much longer. A timeout alone never declares a window
// lost; it sends a probe, and the answer to the probe is such later evidence.
#pragma once

#include <optional>
#include <vector>

#include "wire/session_packet.hpp"

namespace sennit::reliable {

class LossRecovery {
 public:
  void sent(wire::Range range, wire::Stamp stamp);

  /// Forgets what the block acknowledges, and suspects what it has overtaken. Returns whether anything was news.
  bool acknowledge(const wire::Control& control);
  /// Declares lost the suspects that left at least `patience` ago. Returns when to call again.
  Time judge_suspects(Time now, Duration patience);
  /// If all that is in flight spans at most `most_bytes` and left by `sent_by`, declares it lost.
  bool presume_tail_lost(std::size_t most_bytes, Time sent_by);

  bool has_losses() const { return lost_runs_ != 0; }
  /// The first lost run. Needs `has_losses`.
  wire::Range first_loss() const;
  /// That many bytes at its start have been sent again.
  void repaired(std::size_t bytes, wire::Stamp stamp);

  bool empty() const { return flights_.empty(); }
  /// Whether the oldest bytes in flight had left by then.
  bool awaited_since(wire::Stamp stamp) const { return !flights_.empty() && flights_.front().stamp <= stamp; }

 private:
  enum class Fate : std::uint8_t { flying, suspect, lost };
  struct Flight {
    wire::Range range;
    wire::Stamp stamp = 0;
    Fate fate = Fate::flying;
  };

  /// Takes the range out of the flights from `at` on. Returns the first flight beyond it.
  std::size_t remove(wire::Range arrived, std::size_t at, std::optional<wire::Stamp> echo, bool& any);

  std::vector<Flight> flights_;  ///< In order of offset, and disjoint.
  std::uint32_t lost_runs_ = 0;
  /// The latest to leave of all that is known to have arrived.
  std::pair<wire::Stamp, wire::Offset> newest_arrived_{};
};

}  // namespace sennit::reliable
