// Nothing passes a fence; and the times for which fences held operations back.
#include <algorithm>

#include "chaos/check/digest.hpp"

namespace sennit::chaos {
namespace {

/// A briefer hold explains no interval.
constexpr Instant kLongHold = 500 * kMillisecond;

/// The operations to one rank so far.
struct Line {
  Instant last_end = 0;         ///< In the queue's order. One that was refused has no place in that.
  Instant last_end_of_any = 0;  ///< With injects, which end with a flush.
  Instant fence_opened = 0;
  Spans held;
};

}  // namespace

void digest_fences(const Record& record, Digest& digest) {
  const Instant never = digest.totals.facts.last_sign + 1;
  std::map<Rank, Line> lines;
  for (const Entry& entry : record.entries()) {
    if (!is_send(entry.kind) && !is_access(entry.kind)) continue;
    Line& line = lines[entry.rank];
    if (entry.fenced) {
      line.fence_opened = line.last_end;
      if (line.last_end_of_any - entry.posted >= kLongHold) line.held.add({entry.posted, line.last_end_of_any});
    }
    const Instant ended = entry.ended != 0 ? entry.ended : never;
    line.last_end_of_any = std::max(line.last_end_of_any, ended);
    if (entry.kind == Kind::inject || entry.did_not_happen()) continue;
    if (entry.succeeded() && ended < line.fence_opened) {
      digest.verdict.violation(Check::ordered, "{}: it passed a fence that held until {}",
                               describe(digest.incarnation(), entry), time_text(line.fence_opened));
    }
    line.last_end = std::max(line.last_end, ended);
  }
  for (const auto& [rank, line] : lines) {
    for (const auto& [begin, end] : line.held) digest.traffic.push_back({{begin, end}, rank, Traffic::State::fenced});
  }
}

}  // namespace sennit::chaos
