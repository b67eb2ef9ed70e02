// What sealing and opening one packet costs, by its size and by how many sessions take turns.
#include "wire/cipher.hpp"

#include <benchmark/benchmark.h>

#include <vector>

namespace sennit::wire {
namespace {

void encrypt_and_decrypt(benchmark::State& state) {
  Cipher cipher(Secret::from_text("key"));
  std::vector<std::byte> packet(state.range(0));
  std::uint64_t turn = 0;
  for (auto _ : state) {
    const KeyName name{1 + turn++ % state.range(1), 2, 3, 4};
    cipher.encrypt(name, cipher.first_unused_number(), packet);
    if (!cipher.decrypt(name, packet)) state.SkipWithError("not authentic");
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK(encrypt_and_decrypt)->ArgNames({"bytes", "sessions"})->ArgsProduct({{100, 1472}, {1, 26, 1000}});

}  // namespace
}  // namespace sennit::wire

BENCHMARK_MAIN();
