#include "night/busiest_port.hpp"

#include <algorithm>

#include "night/traffic/patterns.hpp"

namespace sennit::night {

namespace {

/// What the plan brings to each host from the others.
class Arrivals {
 public:
  Arrivals(const Options& options, std::span<const int> host_of_rank)
      : host_of_rank_(host_of_rank), context_(options, {0, static_cast<int>(host_of_rank.size())}) {}

  /// `step` counts from the first that is timed.
  std::uint64_t bytes_at(int rank, std::uint32_t step) const {
    std::uint64_t bytes = 0;
    const Activity::Arrival count = [&](int from, std::size_t size_bytes) {
      if (host_of_rank_[from] != host_of_rank_[rank]) bytes += size_bytes;
    };
    for (const auto& activity : activities_)
      activity->for_each_arrival(rank, context_.options.warmup_steps + step, count);
    return bytes;
  }

 private:
  const std::span<const int> host_of_rank_;
  RankContext context_;
  const Activities activities_ = make_activities(context_);
};

}  // namespace

std::uint64_t busiest_port_bytes(const Options& options, std::span<const int> host_of_rank) {
  const int hosts = std::ranges::max(host_of_rank) + 1;
  if (hosts == 1) return 0;

  const Arrivals arrivals(options, host_of_rank);
  std::uint64_t total = 0;
  for (std::uint32_t step = 0; step < options.steps; ++step) {
    std::vector<std::uint64_t> arriving(hosts);
    for (int rank = 0; rank < std::ssize(host_of_rank); ++rank)
      arriving[host_of_rank[rank]] += arrivals.bytes_at(rank, step);
    total += std::ranges::max(arriving);
  }
  return total;
}

// The ranks of a host take its steps in turn.
std::vector<std::uint64_t> share_of_port_bytes(const Options& options, std::span<const int> host_of_rank, int rank) {
  std::vector<int> neighbours;
  for (int each = 0; each < std::ssize(host_of_rank); ++each) {
    if (host_of_rank[each] == host_of_rank[rank]) neighbours.push_back(each);
  }
  const Arrivals arrivals(options, host_of_rank);
  std::vector<std::uint64_t> bytes(options.steps);
  const auto first = static_cast<std::size_t>(std::ranges::find(neighbours, rank) - neighbours.begin());
  for (std::size_t step = first; step < bytes.size(); step += neighbours.size()) {
    for (const int each : neighbours) bytes[step] += arrivals.bytes_at(each, static_cast<std::uint32_t>(step));
  }
  return bytes;
}

}  // namespace sennit::night
