// `sennit bench rate` and `bandwidth`: a one-way stream with a window of operations in flight. The clock stops at the
// last completion, which means that the data is in place.
#include <algorithm>

#include "bench/benchmark.hpp"
#include "bench/pair.hpp"

namespace sennit::tool::bench {
namespace {

/// As in bench/limits: more than the caches hold.
constexpr std::size_t kRegionBytes = 64 << 20;
constexpr std::size_t kCacheLine = 64;

struct StreamOptions : PairOptions {
  bool whole_region = false;
  bool hot = false;
  bool no_more = false;
};

class Stream {
 public:
  Stream(Pair& pair, const StreamOptions& options, std::size_t size)
      : pair_(pair),
        options_(options),
        size_(size),
        stride_(std::max((size + kCacheLine - 1) / kCacheLine, std::size_t{1}) * kCacheLine),
        slots_(options.hot ? 1 : std::max(kRegionBytes / stride_, std::size_t{1})) {
    if (!options.whole_region) slots_ = std::min(slots_, 2 * options.window);
  }

  Row measure() {
    pair_.prepare_transfers(slots_ * stride_);
    Duration elapsed{1};
    std::size_t longest = 0;
    const std::size_t count = pair_.repeat_until_timed(4, [&](std::size_t count) {
      const Time start = now();
      if (pair_.takes_part()) run(count);
      elapsed = now() - start;
      longest = std::max(longest, count);
    });
    for (std::size_t slot = 0; slot < std::min(slots_, longest); ++slot) pair_.check_transferred(slot * stride_, size_);
    const double per_second = count / to_seconds(elapsed);
    return {{"bytes", size_},
            {"window", options_.window},
            {"count", count},
            {"million_per_s", per_second / 1e6},
            {"GB_per_s", per_second * size_ / 1e9}};
  }

 private:
  void run(std::size_t count) {
    // The receiver stays a window ahead, so that messages find their receives.
    const std::size_t window = pair_.leads() ? options_.window : 2 * options_.window;
    for (std::size_t posted = 0, done = 0, slot = 0; done < count;) {
      for (const std::size_t end = std::min(count, done + window); posted < end;) {
        ++posted;
        pair_.post_transfer(slot * stride_, size_, posted < end && !options_.no_more);
        if (++slot == slots_) slot = 0;
      }
      for (const Completion& completion : pair_.completions()) {
        expect_data(completion.size == size_, "a completion's size");
        ++done;
      }
    }
  }

  Pair& pair_;
  const StreamOptions& options_;
  std::size_t size_, stride_, slots_;
};

void define(CLI::App& app, std::vector<std::size_t> sizes, bool whole_region) {
  const auto options = std::make_shared<StreamOptions>();
  options->whole_region = whole_region;
  options->define_transfers(app, std::move(sizes));
  options->define_window(app);
  options->define(app);
  app.add_flag("--hot", options->hot, "Use one buffer again and again, so that it stays in the cache");
  app.add_flag("--no-more", options->no_more, "Do not say `more` when further posts follow at once");
  app.callback([options, name = app.get_name()] {
    Pair::run(name.c_str(), *options, std::max(kRegionBytes, std::ranges::max(options->sizes) + kCacheLine),
              [&](Pair& pair) {
                for (const std::size_t size : options->sizes) pair.report(Stream(pair, *options, size).measure());
              });
  });
}

const Benchmark kRate("rate", "Small operations per second, with a window in flight",
                      [](CLI::App& app) { define(app, {8, 64, 256, 1 << 10, 4 << 10}, false); });

const Benchmark kBandwidth("bandwidth", "Bytes per second through a region of 64 MiB", [](CLI::App& app) {
  define(app, {4 << 10, 16 << 10, 64 << 10, 256 << 10, 1 << 20, 4 << 20}, true);
});

}  // namespace
}  // namespace sennit::tool::bench
