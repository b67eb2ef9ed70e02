#pragma once

#include <string>
#include <vector>

#include "chaos/check/spans.hpp"
#include "chaos/record/entry.hpp"

namespace sennit::chaos {

/// One line of a file of faults: `KIND RANKS[/RANKS] BEGIN END [SLACK]`, as docs/internals/chaos.md describes.
struct Fault {
  /// The checker acts on kill, pause, and whatever begins with cut or narrow. One that breaks one path excuses
  /// something only when no other path is left. Others are counted, and excuse nothing.
  std::string kind;
  Spans ranks;
  /// Of a fault that breaks one path: the ranks that it cuts off from `ranks`, in one direction or both.
  Spans far_side;
  Span time;
  Instant slack = 0;  ///< How far off each end of `time` may be.

  bool hits(Rank rank) const { return ranks.overlap({rank, rank + 1}) != 0; }
  bool breaks_one_path() const { return kind == "blackhole" || kind == "apart" || kind == "one-way"; }
  /// Whether it drops what one of these ranks sends straight to the other, given that they are on different machines.
  bool separates(Rank one, Rank other) const;
  Span surely() const { return {time.begin + slack, time.end - slack}; }
  Span possibly() const { return {time.begin - slack, time.end + slack}; }
};

Fault parse_fault(const std::string& line);
std::vector<Fault> read_faults(const std::string& path);

}  // namespace sennit::chaos
