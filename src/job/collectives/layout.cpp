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

/// The ranks, grouped by machine. Machines are in the order of their lowest ranks.
std::vector<Rank> in_machine_order(std::span<const Address> members) {
  std::map<decltype(Address::ip), Rank> lowest_ranks;
  std::vector<Rank> lowest_beside(members.size());
  for (Rank rank = 0; rank < members.size(); ++rank) {
    const bool as_before = rank > 0 && members[rank].ip == members[rank - 1].ip;
    lowest_beside[rank] =
        as_before ? lowest_beside[rank - 1] : lowest_ranks.try_emplace(members[rank].ip, rank).first->second;
  }
  std::vector<Rank> ranks = in_rank_order(members.size());
  if (!std::ranges::is_sorted(lowest_beside))
    std::ranges::sort(ranks, {}, [&](Rank rank) { return std::pair(lowest_beside[rank], rank); });
  return ranks;
}

Table<Address> table_of(std::vector<Address> members, TableStore* store) {
  std::uint64_t name = members.size();
  for (const Address& member : members) name = mix(name) + PeerTable::hash_of(member);
  return Table(table_name("addresses", name), std::move(members)).kept_in(store);
}

Hierarchy hierarchy_of(std::span<const Address> members, std::vector<Rank> ranks, TableStore* store) {
  std::vector<std::uint32_t> machine_sizes;
  for (std::size_t i = 0; i < ranks.size(); ++i) {
    if (i == 0 || members[ranks[i]].ip != members[ranks[i - 1]].ip) machine_sizes.push_back(0);
    ++machine_sizes.back();
  }
  return {std::move(ranks), machine_sizes, store};
}

}  // namespace

Layout::Layout(std::vector<Address> members, TableStore* store)
    : members_(table_of(std::move(members), store)),
      by_machine_(hierarchy_of(members_, in_machine_order(members_), store)) {
  for (Rank rank = 0; rank < size() && !by_rank_; ++rank) {
    if (by_machine_.position_of(rank) != rank) by_rank_ = hierarchy_of(members_, in_rank_order(size()), store);
  }
}

}  // namespace sennit::collectives
