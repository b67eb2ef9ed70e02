#include "clocks.hpp"

#include <algorithm>
#include <limits>
#include <optional>
#include <queue>
#include <tuple>

namespace sennit::tool {
namespace {

/// On how far one machine's clock is ahead of another's.
struct Bounds {
  Micros least = std::numeric_limits<Micros>::min(), most = std::numeric_limits<Micros>::max();

  void narrow(Micros low, Micros high) {
    least = std::max(least, low);
    most = std::min(most, high);
  }
};

/// For each machine, the bounds on the clocks of those that it has exchanged messages with.
std::vector<std::map<std::size_t, Bounds>> find_bounds(const JobTrace& trace) {
  std::vector<std::map<std::size_t, Bounds>> bounds(trace.machines());
  for (const TracedProcess& process : trace.processes) {
    for (const TracedOperation& send : process.operations) {
      if (send.operation != Operation::send || send.match == nullptr) continue;
      const std::size_t from = trace.endpoints[send.self].machine, to = trace.endpoints[send.peer].machine;
      const Micros received = send.match->end;
      bounds[from][to].narrow(received - send.end, received - send.begin);
      bounds[to][from].narrow(send.begin - received, send.end - received);
    }
  }
  return bounds;
}

/// Prim's algorithm.
std::vector<std::optional<Micros>> find_offsets(const JobTrace& trace) {
  const auto bounds = find_bounds(trace);
  std::vector<std::optional<Micros>> offsets(trace.machines());
  using Candidate = std::tuple<Micros, std::size_t, Micros>;  // The width of the bounds, a machine, and its offset.
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
  for (std::size_t first = 0; first < offsets.size(); ++first) {
    for (candidates.emplace(0, first, 0); !candidates.empty();) {
      const auto [width, machine, offset] = candidates.top();
      candidates.pop();
      if (offsets[machine]) continue;
      offsets[machine] = offset;
      for (const auto& [other, bound] : bounds[machine]) {
        candidates.emplace(std::abs(bound.most - bound.least), other, offset + (bound.least + bound.most) / 2);
      }
    }
  }
  return offsets;
}

}  // namespace

void align_clocks(JobTrace& trace) {
  const auto offsets = find_offsets(trace);
  const auto offset_of = [&](const TracedEndpoint& endpoint) { return offsets[endpoint.machine].value_or(0); };
  for (TracedEndpoint& endpoint : trace.endpoints) {
    for (TracedEvent& event : endpoint.events) event.at -= offset_of(endpoint);
  }
  for (TracedFailure& failure : trace.failures) failure.at -= offset_of(trace.endpoints[failure.self]);
  for (TracedProcess& process : trace.processes) {
    for (TracedOperation& operation : process.operations) {
      operation.begin -= offset_of(trace.endpoints[operation.self]);
      operation.end -= offset_of(trace.endpoints[operation.self]);
    }
  }
}

}  // namespace sennit::tool
