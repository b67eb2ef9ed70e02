#pragma once

#include <map>
#include <vector>

#include "sennit/job.hpp"

namespace sennit::tool {

/// Ranks with one IP address are on one machine. Machines are numbered from 0, in the order of their lowest ranks.
inline std::vector<int> machine_of_each_rank(Job& job) {
  std::map<decltype(Address::ip), int> numbers;
  std::vector<int> machines;
  for (int rank = 0; rank < job.size(); ++rank) {
    machines.push_back(numbers.try_emplace(job.peers().address_of(Peer(rank))->ip, numbers.size()).first->second);
  }
  return machines;
}

}  // namespace sennit::tool
