#include "job/collectives/algorithms/pipeline.hpp"

namespace sennit::collectives {
namespace {

// journal/collectives.md has the measurements behind these.
constexpr std::size_t kLeastSegmentBytes = 8 << 10, kMostSegmentBytes = 256 << 10;
// Below this size, what a message between machines costs has little to do with its size.
constexpr std::size_t kLeastNetworkSegmentBytes = 32 << 10;
constexpr std::size_t kLanes = 32;

Task run_lane(Call& call, std::size_t first, std::size_t count, const std::function<Task(Lane, std::size_t)>& step) {
  const auto lane = static_cast<Lane>(kFirstDataLane + first);
  for (std::size_t i = first; i < count; i += kLanes) {
    call.set_lane_continues(lane, i + kLanes < count);
    co_await step(lane, i);
  }
}

}  // namespace

Segments::Segments(std::size_t total_bytes) : total_bytes_(total_bytes), bytes_(kMostSegmentBytes) {}

// A short array is first shared out among the ranks of a machine, and a longer one among the machines too.
Segments::Segments(std::size_t total_bytes, std::size_t element_bytes, const Hierarchy& tree, std::size_t most_bytes)
    : total_bytes_(total_bytes) {
  const std::size_t per_rank = (total_bytes + tree.size() - 1) / tree.size();
  const std::size_t per_local_rank = std::min(per_rank * tree.machines().size(), kLeastNetworkSegmentBytes);
  const std::size_t bytes = std::clamp(std::max(per_rank, per_local_rank), kLeastSegmentBytes, kMostSegmentBytes);
  bytes_ = (std::min(bytes, most_bytes) + element_bytes - 1) / element_bytes * element_bytes;
}

Task run_pipeline(Call& call, std::size_t count, std::function<Task(Lane, std::size_t)> step) {
  std::vector<Task> lanes;
  for (std::size_t first = 0; first < std::min(count, kLanes); ++first) {
    lanes.push_back(run_lane(call, first, count, step));
  }
  for (const Task& lane : lanes) co_await lane;
}

}  // namespace sennit::collectives
