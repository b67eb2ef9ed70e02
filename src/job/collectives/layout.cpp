#include "job/collectives/layout.hpp"

#include <algorithm>
#include <map>
#include <numeric>

#include "transport/peer_table.hpp"

namespace sennit::collectives {
namespace {

std::vector<Rank> in_rank_order(std::size_t size) {
  std::vector<Rank> ranks(size);
  std::iota(ranks.begin(), ranks.end(), 0);
  return ranks;
}

/// For each rank, the lowest one that `machine_of` gives the same value for.
std::vector<Rank> lowest_ranks_by(std::size_t size, const auto& machine_of) {
  std::map<decltype(machine_of(0)), Rank> by_machine;
  std::vector<Rank> lowest(size);
  for (Rank rank = 0; rank < size; ++rank) {
    const bool as_before = rank > 0 && machine_of(rank) == machine_of(rank - 1);
    lowest[rank] = as_before ? lowest[rank - 1] : by_machine.try_emplace(machine_of(rank), rank).first->second;
  }
  return lowest;
}

/// For each rank, the lowest one on its machine.
std::vector<Rank> lowest_ranks(std::span<const Address> members, std::span<const int> machines) {
  return machines.empty() ? lowest_ranks_by(members.size(), [&](Rank rank) { return members[rank].ip; })
                          : lowest_ranks_by(members.size(), [&](Rank rank) { return machines[rank]; });
}

Table<Address> table_of(std::vector<Address> members, TableStore* store) {
  std::uint64_t name = members.size();
  for (const Address& member : members) name = mix(name) + PeerTable::hash_of(member);
  return Table(table_name("addresses", name), std::move(members)).kept_in(store);
}

Hierarchy hierarchy_of(std::span<const Rank> lowest_beside, std::vector<Rank> ranks, TableStore* store) {
  std::vector<std::uint32_t> machine_sizes;
  for (std::size_t i = 0; i < ranks.size(); ++i) {
    if (i == 0 || lowest_beside[ranks[i]] != lowest_beside[ranks[i - 1]]) machine_sizes.push_back(0);
    ++machine_sizes.back();
  }
  return {std::move(ranks), machine_sizes, store};
}

/// Machines are in the order of their lowest ranks.
Hierarchy hierarchy_by_machine(std::span<const Rank> lowest_beside, TableStore* store) {
  std::vector<Rank> ranks = in_rank_order(lowest_beside.size());
  if (!std::ranges::is_sorted(lowest_beside))
    std::ranges::sort(ranks, {}, [&](Rank rank) { return std::pair(lowest_beside[rank], rank); });
  return hierarchy_of(lowest_beside, std::move(ranks), store);
}

}  // namespace

Layout::Layout(std::vector<Address> members, TableStore* store, std::span<const int> machines)
    : members_(table_of(std::move(members), store)),
      by_machine_(hierarchy_by_machine(lowest_ranks(members_, machines), store)),
      has_real_machines_(machines.empty() || lowest_ranks(members_, machines) == lowest_ranks(members_, {})) {
  for (Rank rank = 0; rank < size() && !by_rank_; ++rank) {
    if (by_machine_.position_of(rank) != rank)
      by_rank_ = hierarchy_of(lowest_ranks(members_, machines), in_rank_order(size()), store);
  }
}

Rank Layout::lowest_rank_beside(Rank rank) const {
  Rank lowest = 0;
  while (members_[lowest].ip != members_[rank].ip) ++lowest;
  return lowest;
}

}  // namespace sennit::collectives
