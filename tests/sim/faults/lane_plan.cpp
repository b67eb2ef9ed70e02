#include "sim/faults/lane_plan.hpp"

namespace sennit::sim {

void add_lanes(Plan& plan, std::uint64_t seed, Random& random) {
  using namespace std::chrono_literals;
  plan.mix.largest_bytes = pick<std::size_t>(random, {64 << 10, 600 << 10, 600 << 10});
  if (seed >= kFirstTurnSeed) {
    // A turn is handed over only while several peers wait for theirs, so each process sends to many at once.
    plan.mix.largest_bytes = 128 << 10;
    plan.mix.most_at_once = 48;
    plan.mix.fence = 0;
  }
  const bool encrypt = random.chance(0.3);
  for (ProcessOptions& process : plan.processes) {
    process.library.settings.encrypt = encrypt;
    process.library.least_lane_bytes = pick<std::size_t>(random, {1, 1, 2 << 10, 32 << 10});
    if (seed >= kFirstTurnSeed) {
      process.library.least_lane_peers = 0;
      process.library.least_lane_bytes = seed < kFirstMixedSeed ? 1 << 30 : 128 << 10;
    }
    process.socket.has_lanes = random.chance(0.9);
    process.socket.lane_refusal = pick(random, {0.0, 0.1, 0.5});
    process.crew = {.lanes = pick<std::size_t>(random, {1, 2, 4, 4}),
                    .step_time = pick<Duration>(random, {1us, 5us, 100us}),
                    .stall = pick(random, {0.0, 0.002, 0.05})};
  }
}

}  // namespace sennit::sim
