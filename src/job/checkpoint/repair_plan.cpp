#include "job/checkpoint/repair_plan.hpp"

#include <algorithm>
#include <numeric>

namespace sennit::checkpoint {
namespace {

constexpr Rank kNobody = UINT32_MAX;

/// For each rank, the part that it or its predecessor saved. Ranks and parts are in the same order, and ranks that were
/// added since come last.
std::vector<Part> own_parts(std::uint32_t ranks, std::uint32_t parts, std::span<const Holding> holdings) {
  std::vector<bool> is_orphan(parts);
  for (const Holding& holding : holdings) {
    if (holding.is_orphan) is_orphan[holding.part] = true;
  }
  std::vector<Part> own;
  for (Part part = 0; part < parts; ++part) {
    if (!is_orphan[part]) own.push_back(part);
  }
  require_of_peers(own.size() <= ranks);
  return own;
}

/// For each part, the rank that will read it: its own rank, or else whichever of its holders has inherited least.
std::vector<Rank> readers(std::uint32_t ranks, std::span<const Part> own_part, const Holders& holders) {
  std::vector<Rank> reader(holders.size(), kNobody);
  for (Rank rank = 0; rank < own_part.size(); ++rank) reader[own_part[rank]] = rank;
  std::vector<std::uint32_t> inherited(ranks);
  for (Part part = 0; part < holders.size(); ++part) {
    if (reader[part] != kNobody) continue;
    reader[part] = std::ranges::min(holders[part], {}, [&](Rank rank) { return inherited[rank]; });
    ++inherited[reader[part]];
  }
  return reader;
}

Holders by_part(std::uint32_t ranks, std::uint32_t parts, std::span<const Holding> holdings) {
  Holders holders{std::vector<Rank>(holdings.size()), std::vector<std::uint32_t>(parts + 1)};
  for (const Holding& holding : holdings) {
    require_of_peers(holding.rank < ranks && holding.part < parts);
    ++holders.starts[holding.part + 1];
  }
  std::partial_sum(holders.starts.begin(), holders.starts.end(), holders.starts.begin());
  std::vector<std::uint32_t> ends = holders.starts;
  for (const Holding& holding : holdings) {
    std::uint32_t& end = ends[holding.part];
    require_of_peers(end == holders.starts[holding.part] || holders.ranks[end - 1] < holding.rank);
    holders.ranks[end++] = holding.rank;
  }
  return holders;
}

}  // namespace

RepairPlan::RepairPlan(const Placement& placement, std::uint32_t parts, std::span<const Holding> holdings) {
  const Holders sources = by_part(placement.size(), parts, holdings);
  for (Part part = 0; part < parts; ++part) {
    if (sources[part].empty()) lost.push_back(part);
  }
  if (!lost.empty()) return;

  own_part = own_parts(placement.size(), parts, holdings);
  reader = readers(placement.size(), own_part, sources);
  Holders holders;
  std::vector<Rank> ranks;
  for (Part part = 0; part < parts; ++part) {
    ranks.assign(sources[part].begin(), sources[part].end());
    if (std::ranges::count(ranks, reader[part]) == 0) ranks.push_back(reader[part]);
    holders.push_back(ranks);
  }
  placement.replenish(holders);

  std::vector<std::uint32_t> copies_sent(placement.size());
  for (Part part = 0; part < parts; ++part) {
    for (const Rank to : std::span(holders[part]).subspan(sources[part].size())) {
      const auto cost = [&](Rank rank) { return std::pair(!placement.share_machine(rank, to), copies_sent[rank]); };
      const Rank from = std::ranges::min(sources[part], {}, cost);
      ++copies_sent[from];
      moves.push_back({part, from, to});
    }
  }
}

}  // namespace sennit::checkpoint
