#include "job/checkpoint/placement.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <utility>

namespace sennit::checkpoint {

Placement::Placement(std::span<const Address> ranks, int copies) : copies_(copies) {
  std::map<decltype(Address::ip), std::uint32_t> machines;
  for (const Address& address : ranks)
    machine_of_.push_back(machines.try_emplace(address.ip, machines.size()).first->second);
  machines_ = static_cast<int>(machines.size());
}

Protection Placement::protection() const {
  return {.machines = std::min(copies_, machines_ - 1), .ranks = std::min(copies_, static_cast<int>(size()) - 1)};
}

std::size_t Placement::machines_among(std::span<const Rank> holders) const {
  std::set<std::uint32_t> machines;
  for (const Rank holder : holders) machines.insert(machine_of_[holder]);
  return machines.size();
}

bool Placement::helps(std::span<const Rank> holders, bool needs_machine, Rank rank) const {
  return std::ranges::none_of(
      holders, [&](Rank holder) { return needs_machine ? share_machine(holder, rank) : holder == rank; });
}

Holders Placement::holders() const {
  std::vector<Rank> ring(size());
  std::iota(ring.begin(), ring.end(), 0);
  std::ranges::stable_sort(ring, {}, [this](Rank rank) { return machine_of_[rank]; });
  const std::size_t all_copies = protection().ranks + 1, distance = size() / all_copies;
  Holders holders(size());
  for (std::size_t position = 0; position < size(); ++position) {
    std::vector<Rank>& ranks = holders[ring[position]];
    for (std::size_t copy = 0; copy < all_copies; ++copy) {
      const Rank rank = ring[(position + copy * distance) % size()];
      if (helps(ranks, std::cmp_less_equal(ranks.size(), protection().machines), rank)) ranks.push_back(rank);
    }
  }
  replenish(holders);
  return holders;
}

void Placement::replenish(Holders& holders) const {
  std::vector<std::size_t> loads(size());
  for (const std::vector<Rank>& ranks : holders) {
    for (const Rank rank : ranks) ++loads[rank];
  }
  std::set<std::pair<std::size_t, Rank>> by_load;
  for (Rank rank = 0; rank < size(); ++rank) by_load.emplace(loads[rank], rank);

  for (std::vector<Rank>& ranks : holders) {
    while (true) {
      const bool needs_machine = std::cmp_less_equal(machines_among(ranks), protection().machines);
      if (!needs_machine && std::cmp_greater(ranks.size(), protection().ranks)) break;
      const auto suits = [&](const auto& entry) { return helps(ranks, needs_machine, entry.second); };
      auto chosen = by_load.extract(std::ranges::find_if(by_load, suits));
      ranks.push_back(chosen.value().second);
      ++chosen.value().first;
      by_load.insert(std::move(chosen));
    }
  }
}

}  // namespace sennit::checkpoint
