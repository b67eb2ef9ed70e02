#include "job/checkpoint/placement.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <queue>
#include <utility>

namespace sennit::checkpoint {

Placement::Placement(std::span<const Address> ranks, int copies, std::vector<int> leaving)
    : copies_(copies), leaving_(std::move(leaving)) {
  std::map<decltype(Address::ip), std::uint32_t> machines;
  machine_of_.reserve(ranks.size());
  for (const Address& address : ranks)
    machine_of_.push_back(machines.try_emplace(address.ip, machines.size()).first->second);
  machines_ = static_cast<int>(machines.size());
}

Protection Placement::protection() const {
  return {.machines = std::min(copies_, machines_ - 1), .ranks = std::min(copies_, static_cast<int>(size()) - 1)};
}

std::size_t Placement::machines_among(std::span<const Rank> holders) const {
  std::size_t machines = 0;
  for (std::size_t i = 0; i < holders.size(); ++i) machines += helps(holders.first(i), true, holders[i]) ? 1 : 0;
  return machines;
}

bool Placement::helps(std::span<const Rank> holders, bool needs_machine, Rank rank) const {
  return std::ranges::none_of(
      holders, [&](Rank holder) { return needs_machine ? share_machine(holder, rank) : holder == rank; });
}

std::pair<Placement, std::vector<Rank>> Placement::without_leavers() const {
  std::vector<Rank> staying;
  std::vector<Address> machines;
  for (Rank rank = 0; rank < size(); ++rank) {
    if (std::ranges::binary_search(leaving_, static_cast<int>(rank))) continue;
    staying.push_back(rank);
    machines.push_back(Address::ipv4(machine_of_[rank], 0));
  }
  return {Placement(machines, copies_), std::move(staying)};
}

// The part of a rank that leaves goes wherever that of some rank that stays does.
Holders Placement::holders_that_stay() const {
  const auto [rest, staying] = without_leavers();
  const Holders theirs = rest.holders();
  Holders holders;
  for (Rank rank = 0, stayed = 0; rank < size(); ++rank) {
    const bool stays = stayed < staying.size() && staying[stayed] == rank;
    std::vector<Rank> ranks(stays ? 0 : 1, rank);
    const auto model = static_cast<Part>(stays ? stayed++ : (rank - stayed) % staying.size());
    for (const Rank holder : theirs[model]) ranks.push_back(staying[holder]);
    holders.push_back(ranks);
  }
  replenish(holders);  // If too few machines stay, those that leave protect the version until they have left.
  return holders;
}

Holders Placement::holders() const {
  if (some_outlast_leavers()) return holders_that_stay();
  std::vector<Rank> ring(size());
  std::iota(ring.begin(), ring.end(), 0);
  std::ranges::stable_sort(ring, {}, [this](Rank rank) { return machine_of_[rank]; });
  const std::size_t all_copies = protection().ranks + 1, distance = size() / all_copies;
  std::vector<std::uint32_t> positions(size());
  for (std::uint32_t position = 0; position < size(); ++position) positions[ring[position]] = position;
  Holders holders;
  std::vector<Rank> ranks;
  for (const std::size_t position : positions) {
    ranks.clear();
    for (std::size_t copy = 0; copy < all_copies; ++copy) {
      const Rank rank = ring[(position + copy * distance) % size()];
      if (helps(ranks, std::cmp_less_equal(ranks.size(), protection().machines), rank)) ranks.push_back(rank);
    }
    holders.push_back(ranks);
  }
  replenish(holders);
  return holders;
}

void Placement::replenish_those_that_stay(Holders& holders) const {
  const auto [rest, staying] = without_leavers();
  Holders theirs;
  for (Part part = 0; part < holders.size(); ++part) {
    std::vector<Rank> ranks;
    for (const Rank holder : holders[part]) {
      if (const auto found = std::ranges::equal_range(staying, holder))
        ranks.push_back(found.begin() - staying.begin());
    }
    theirs.push_back(ranks);
  }
  rest.replenish(theirs);
  const Holders before = std::exchange(holders, {});
  for (Part part = 0; part < before.size(); ++part) {
    std::vector<Rank> ranks(before[part].begin(), before[part].end());
    for (const Rank holder : theirs[part]) {
      if (std::ranges::count(ranks, staying[holder]) == 0) ranks.push_back(staying[holder]);
    }
    holders.push_back(ranks);
  }
}

void Placement::replenish(Holders& holders) const {
  if (some_outlast_leavers()) replenish_those_that_stay(holders);
  using Load = std::pair<std::uint32_t, Rank>;  // How many copies a rank keeps.
  std::vector<Load> loads(size()), passed_over;
  for (Rank rank = 0; rank < size(); ++rank) loads[rank].second = rank;
  for (const Rank rank : holders.ranks) ++loads[rank].first;
  std::priority_queue by_load(std::greater<>{}, std::move(loads));

  const Holders before = std::exchange(holders, {});
  std::vector<Rank> ranks;
  for (Part part = 0; part < before.size(); ++part) {
    ranks.assign(before[part].begin(), before[part].end());
    while (true) {
      const bool needs_machine = std::cmp_less_equal(machines_among(ranks), protection().machines);
      if (!needs_machine && std::cmp_greater(ranks.size(), protection().ranks)) break;
      do {
        passed_over.push_back(by_load.top());
        by_load.pop();
      } while (!helps(ranks, needs_machine, passed_over.back().second));
      auto& [load, chosen] = passed_over.back();
      ranks.push_back(chosen);
      ++load;
      for (; !passed_over.empty(); passed_over.pop_back()) by_load.push(passed_over.back());
    }
    holders.push_back(ranks);
  }
}

}  // namespace sennit::checkpoint
