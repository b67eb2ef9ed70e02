#include <algorithm>

#include "chaos/check/checks.hpp"

namespace sennit::chaos {

void print_latency_around(const std::string& folder, const Fault& fault) {
  std::array<std::vector<Instant>, 2> latencies;
  for (const auto& file : files_under({&folder, 1}, Record::kExtension)) {
    const Record record(file);
    if (fault.hits(rank_of(record.facts().incarnation))) continue;
    for (const Entry& entry : record.entries()) {
      const bool initiated = entry.kind == Kind::send || is_access(entry.kind);
      if (!initiated || fault.hits(entry.rank) || std::abs(entry.posted - fault.time.begin) > kDeadline) continue;
      const Instant ended = entry.ended != 0 ? entry.ended : kEndOfTime;
      latencies[entry.posted > fault.time.begin].push_back(ended - entry.posted);
    }
  }
  for (const bool after : {false, true}) {
    std::vector<Instant>& all = latencies[after];
    std::ranges::sort(all);
    fmt::print("among the others, in the 10 s {} the {}: {} operations, median {:.3f} ms, p99 {:.3f} ms\n",
               after ? "after" : "before", fault.kind, all.size(), 1000 * seconds(all.at(all.size() / 2)),
               1000 * seconds(all.at(all.size() * 99 / 100)));
  }
}

}  // namespace sennit::chaos
