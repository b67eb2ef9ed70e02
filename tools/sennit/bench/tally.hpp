#pragma once

#include <cstdint>

#include "bench/table.hpp"

namespace sennit::tool::bench {

/// What some ranks saw in one row of a benchmark.
struct Tally {
  // Sums.
  std::uint64_t packets = 0;
  std::uint64_t retransmissions = 0;
  std::uint64_t pushed_back = 0;   ///< Posts that were told to try again.
  std::uint64_t false_deaths = 0;  ///< Peers given up. None dies in a benchmark.
  std::uint64_t failed = 0;        ///< Operations that ended in an error.
  std::uint64_t wrong = 0;         ///< Messages with a wrong byte, size or place in the order.
  // Maxima.
  Duration elapsed{};
  std::uint64_t centre_bytes = 0;      ///< The library's peak memory in a hub or receiver,
  std::uint64_t others_bytes = 0;      ///< and in any other rank.
  std::uint64_t centre_own_bytes = 0;  ///< As the first, with shared pages divided among those who map them.

  void merge(const Tally& other);
  bool clean() const { return false_deaths + failed + wrong == 0; }
  /// Adds the columns that all rows have. `centre` and `others` name the two kinds of rank.
  void add_to(Row& row, const std::string& centre, const std::string& others) const;
};

}  // namespace sennit::tool::bench
