// `sennit bench overlap`: how much of a transfer hides behind computing. The transfer is timed alone. Then both ranks
// post it, compute for that long without calling the library, and wait. What the whole takes beyond the computing
// is the part that did not overlap.
#include <algorithm>

#include "bench/benchmark.hpp"
#include "bench/pair.hpp"
#include "night/process/burn.hpp"

namespace sennit::tool::bench {
namespace {

/// The leader's median, on both ranks.
Duration time_transfer(Pair& pair, std::size_t size, Duration computing) {
  std::vector<Duration> times;
  pair.prepare_transfers(size);
  pair.repeat_until_timed(3, [&](std::size_t count) {
    times.clear();
    while (times.size() < count) {
      pair.exchange();
      const Time start = now();
      if (pair.takes_part()) pair.post_transfer(0, size);
      night::burn(computing);  // So a core that is shared with the library's thread shows as a loss.
      if (pair.takes_part()) pair.complete(1);
      times.push_back(now() - start);
    }
  });
  pair.check_transferred(0, size);
  std::ranges::sort(times);
  const Duration mine = times[times.size() / 2], theirs(pair.exchange(mine.count()));
  return pair.leads() ? mine : theirs;
}

void measure_overlap(Pair& pair, std::size_t size) {
  const Duration alone = time_transfer(pair, size, Duration::zero());
  const Duration together = time_transfer(pair, size, alone);
  const double hidden = 1 - to_seconds(together - alone) / to_seconds(alone);
  pair.report({{"bytes", size},
               {"alone_ms", to_seconds(alone) * 1e3},
               {"with_computing_ms", to_seconds(together) * 1e3},
               {"overlap_percent", 100 * std::clamp(hidden, 0.0, 1.0)}});
}

const Benchmark kOverlap("overlap", "The share of a transfer that hides behind computing", [](CLI::App& app) {
  const auto options = std::make_shared<PairOptions>();
  options->define_transfers(app, {1 << 20, 8 << 20, 64 << 20});
  options->define(app);
  app.callback([options] {
    Pair::run("overlap", *options, std::ranges::max(options->sizes), [&](Pair& pair) {
      for (const std::size_t size : options->sizes) measure_overlap(pair, size);
    });
  });
});

}  // namespace
}  // namespace sennit::tool::bench
