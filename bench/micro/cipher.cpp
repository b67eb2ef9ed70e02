// What sealing and opening a packet costs, by its size and by how many are in its run.
#include <benchmark/benchmark.h>

#include <vector>

#include "wire/packet_key.hpp"

namespace sennit::wire {
namespace {

void seal_and_open(benchmark::State& state) {
  const PacketKey key(Secret::from_text("key"), {1, 2, 3, 4});
  std::vector<std::byte> packet(state.range(0));
  std::uint64_t number = 0;
  for (auto _ : state) {
    key.seal(packet, number++);
    if (!key.open(packet)) state.SkipWithError("not authentic");
  }
}
BENCHMARK(seal_and_open)->ArgName("bytes")->Arg(100)->Arg(1472);

}  // namespace
}  // namespace sennit::wire

BENCHMARK_MAIN();
