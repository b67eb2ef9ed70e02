#include "night/busiest_port.hpp"

#include <algorithm>
#include <vector>

#include "night/traffic/patterns.hpp"

namespace sennit::night {

std::uint64_t busiest_port_bytes(const Options& options, std::span<const int> host_of_rank) {
  const int ranks = static_cast<int>(host_of_rank.size());
  const int hosts = std::ranges::max(host_of_rank) + 1;
  if (hosts == 1) return 0;

  RankContext context(options, {0, ranks});
  const Activities activities = make_activities(context);
  std::uint64_t total = 0;
  for (std::uint32_t step = options.warmup_steps; step < options.warmup_steps + options.steps; ++step) {
    std::vector<std::uint64_t> arriving(hosts);
    for (int rank = 0; rank < ranks; ++rank) {
      const Activity::Arrival count = [&](int from, std::size_t size_bytes) {
        if (host_of_rank[from] != host_of_rank[rank]) arriving[host_of_rank[rank]] += size_bytes;
      };
      for (const auto& activity : activities) activity->for_each_arrival(rank, step, count);
    }
    total += std::ranges::max(arriving);
  }
  return total;
}

}  // namespace sennit::night
