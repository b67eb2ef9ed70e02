#pragma once

#include "job/bootstrap/messages.hpp"

namespace sennit::test {

/// A job whose ranks fill machines in blocks.
inline std::vector<bootstrap::RankAddress> rank_addresses(std::uint32_t ranks, std::uint32_t per_machine) {
  std::vector<bootstrap::RankAddress> all;
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    const auto port = static_cast<std::uint16_t>(1000 + 2 * (rank % per_machine));
    all.push_back({Address::ipv4(0x0a000001 + rank / per_machine, port), static_cast<std::uint16_t>(port + 1)});
    all.back().joining_port = static_cast<std::uint16_t>(port + 20000);
    all.back().incarnation = ~std::uint64_t{rank};
  }
  return all;
}

}  // namespace sennit::test
