// The whole library on one core: an endpoint sends to itself through shared memory. So a figure is the sum of both
// sides' work, and has no cache line's journey in it.
#include <benchmark/benchmark.h>

#include <array>
#include <deque>

#include "sennit/sennit.hpp"

namespace sennit {
namespace {

/// Arguments: the messages in flight, and the idle endpoints that share the domain.
void send_to_self(benchmark::State& state) {
  Fabric fabric({.interface = "lo", .key = "benchmark"});
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  Endpoint endpoint(domain, peers, queue);
  std::deque<Endpoint> idle;
  while (std::ssize(idle) < state.range(1)) idle.emplace_back(domain, peers, queue);
  const Peer self = peers.insert(endpoint.address());
  const auto window = static_cast<std::size_t>(state.range(0));
  std::uint64_t sent = 0, received = 0;
  std::array<Completion, 64> done;
  while (state.KeepRunningBatch(state.range(0))) {
    for (std::size_t i = 0; i < window; ++i) {
      endpoint.receive(self, 1, bytes_of(received)).check();
      endpoint.send(self, 1, bytes_of(sent)).check();
    }
    for (std::size_t left = 2 * window; left > 0;) left -= queue.poll(done);
  }
}
BENCHMARK(send_to_self)->ArgNames({"window", "idle_endpoints"})->ArgsProduct({{1, 64}, {0, 2, 1'000}});

}  // namespace
}  // namespace sennit

BENCHMARK_MAIN();
