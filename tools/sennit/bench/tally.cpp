#include "bench/tally.hpp"

#include <algorithm>

namespace sennit::tool::bench {

void Tally::merge(const Tally& other) {
  packets += other.packets;
  retransmissions += other.retransmissions;
  pushed_back += other.pushed_back;
  false_deaths += other.false_deaths;
  failed += other.failed;
  wrong += other.wrong;
  elapsed = std::max(elapsed, other.elapsed);
  centre_bytes = std::max(centre_bytes, other.centre_bytes);
  centre_own_bytes = std::max(centre_own_bytes, other.centre_own_bytes);
  others_bytes = std::max(others_bytes, other.others_bytes);
}

void Tally::add_to(Row& row, const std::string& centre, const std::string& others) const {
  constexpr double kMebibyte = 1 << 20;
  row[centre + "_MiB"] = centre_bytes / kMebibyte;
  row["its_own_MiB"] = centre_own_bytes / kMebibyte;
  row[others + "_MiB"] = others_bytes / kMebibyte;
  row["packets"] = packets;
  row["retransmitted"] = retransmissions;
  row["false_deaths"] = false_deaths;
  row["failed"] = failed;
  row["wrong"] = wrong;
}

}  // namespace sennit::tool::bench
