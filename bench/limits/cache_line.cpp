// `cache-line CORE CORE` prints the nanoseconds that a cache line takes from one of the cores to the other, just now.
#include <sched.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <thread>

namespace {

constexpr long kBatches = 21, kRounds = 1000;
alignas(128) std::atomic<long> turn;

void pin(const char* core) {
  cpu_set_t cores{};
  CPU_SET(std::atoi(core), &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

void take_turn(long mine) {
  while (turn.load(std::memory_order_acquire) != mine) continue;
  turn.store(mine + 1, std::memory_order_release);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return std::fputs("usage: cache-line CORE CORE\n", stderr), 2;
  const std::jthread other([&] {
    pin(argv[2]);
    for (long round = 0; round < kBatches * kRounds; ++round) take_turn(2 * round + 1);
  });
  pin(argv[1]);
  std::array<std::chrono::duration<double, std::nano>, kBatches> times;
  for (long batch = 0; batch < kBatches; ++batch) {
    const auto start = std::chrono::steady_clock::now();
    for (long round = 0; round < kRounds; ++round) take_turn(2 * (batch * kRounds + round));
    times[batch] = std::chrono::steady_clock::now() - start;
  }
  std::ranges::sort(times);
  std::printf("%.0f\n", times[kBatches / 2].count() / kRounds / 2);
}
