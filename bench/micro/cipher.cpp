// What it costs to derive a key, and to seal and open a packet, by its size and by how many are in its run.
#include <benchmark/benchmark.h>

#include <array>
#include <vector>

#include "wire/packet_key.hpp"
#include "wire/session_packet.hpp"

namespace sennit::wire {
namespace {

constexpr std::size_t kMostPackets = 44;

PacketKey key_for(const benchmark::State& state) {
  const std::uint64_t offer = state.range(0) != 0 ? kOffersAegis : 0;
  static const Secret job_key = Secret::from_text("key");
  return {job_key, {1 | offer, 2 | offer, 3, 4}};
}

void derive(benchmark::State& state) {
  for (auto _ : state) benchmark::DoNotOptimize(key_for(state));
}
BENCHMARK(derive)->ArgName("aegis")->Arg(0)->Arg(1);

/// Seals from another buffer, and then opens too if `Opens`. A packet can be opened only once.
template <bool Opens>
void seal(benchmark::State& state) {
  const PacketKey key = key_for(state);
  const std::size_t packet_bytes = state.range(1), count = state.range(2);
  std::vector<std::byte> packets(count * packet_bytes), source(packets.size());
  std::vector<const std::byte*> bodies(count);
  for (std::size_t index = 0; index < count; ++index)
    bodies[index] = &source[index * (packet_bytes - Header::kBytes - PacketKey::kTrailerBytes)];
  const PacketRun run{packets.data(), packet_bytes, count};
  std::array<bool, kMostPackets> authentic{};
  std::uint64_t number = 0;
  while (state.KeepRunningBatch(state.range(2))) {
    key.seal(run, number += count, bodies);
    if (Opens && key.open(run, authentic) != count) state.SkipWithError("not authentic");
  }
}

void shapes(benchmark::internal::Benchmark* family) {
  family->ArgNames({"aegis", "bytes", "packets"})
      ->ArgsProduct({{0, 1}, {124}, {1}})
      ->ArgsProduct({{0, 1}, {1472}, {1, 2, kMostPackets}});
}
BENCHMARK(seal<false>)->Name("seal")->Apply(shapes);
BENCHMARK(seal<true>)->Name("seal_and_open")->Apply(shapes);

}  // namespace
}  // namespace sennit::wire

BENCHMARK_MAIN();
