#pragma once

#include <string>
#include <vector>

#include "chaos/check/spans.hpp"
#include "chaos/record/entry.hpp"

namespace sennit::chaos {

/// One line of a file of faults: `KIND RANKS BEGIN END [SLACK]`, as docs/internals/chaos.md describes.
struct Fault {
  /// The checker acts on kill, pause, and whatever begins with cut or narrow. Others are counted, and excuse
  /// nothing.
  std::string kind;
  Spans ranks;
  Span time;
  Instant slack = 0;  ///< How far off each end of `time` may be.

  bool hits(Rank rank) const { return ranks.overlap({rank, rank + 1}) != 0; }
  bool breaks_one_path() const { return kind == "blackhole" || kind == "apart" || kind == "one-way"; }
  Span surely() const { return {time.begin + slack, time.end - slack}; }
  Span possibly() const { return {time.begin - slack, time.end + slack}; }
};

std::vector<Fault> read_faults(const std::string& path);

}  // namespace sennit::chaos
