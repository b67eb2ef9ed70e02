#include "collectives/algorithms/pipeline.hpp"

namespace sennit::collectives {
namespace {

// journal/collectives.md has the measurements behind all three.
constexpr std::size_t kLeastSegmentBytes = 16 << 10, kMostSegmentBytes = 256 << 10;
constexpr std::size_t kLanes = 32;

Task run_lane(Call& /*call*/, std::size_t first, std::size_t count,
              const std::function<Task(Lane, std::size_t)>& step) {
  for (std::size_t i = first; i < count; i += kLanes) co_await step(static_cast<Lane>(kFirstDataLane + first), i);
}

}  // namespace

Segments::Segments(std::size_t total_bytes, std::size_t element_bytes, std::size_t wanted) : total_bytes_(total_bytes) {
  const std::size_t bytes = std::clamp((total_bytes + wanted - 1) / wanted, kLeastSegmentBytes, kMostSegmentBytes);
  bytes_ = (bytes + element_bytes - 1) / element_bytes * element_bytes;
}

Task run_pipeline(Call& call, std::size_t count, std::function<Task(Lane, std::size_t)> step) {
  std::vector<Task> lanes;
  for (std::size_t first = 0; first < std::min(count, kLanes); ++first) {
    lanes.push_back(run_lane(call, first, count, step));
  }
  for (const Task& lane : lanes) co_await lane;
}

}  // namespace sennit::collectives
