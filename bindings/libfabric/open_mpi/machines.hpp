#pragma once

#include <cstdint>
#include <span>
#include <unordered_map>
#include <vector>

namespace sennit::plugin::open_mpi {

/// Which ranks of a communicator share a machine. A rank's *seat* is its place among those.
struct Machines {
  Machines() = default;
  /// `hosts` has a number for each rank, which is equal for those of one machine.
  Machines(std::span<const std::uint64_t> hosts, int rank) : rank_count(hosts.size()) {
    std::unordered_map<std::uint64_t, std::size_t> numbers;
    for (int each = 0; each < std::ssize(hosts); ++each) {
      const auto [entry, is_new] = numbers.try_emplace(hosts[each], ranks.size());
      std::vector<int>& machine = is_new ? ranks.emplace_back() : ranks[entry->second];
      if (each == rank) own = entry->second, seat = machine.size();
      machine.push_back(each);
    }
  }

  std::vector<std::vector<int>> ranks;  ///< By machine, in the order of their lowest ranks, and then by seat.
  std::size_t rank_count = 0, own = 0, seat = 0;
};

}  // namespace sennit::plugin::open_mpi
