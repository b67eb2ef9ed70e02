// `sennit bench atomic`: chains in which each operation needs the result of the one before, and a window of
// independent fetch-adds. Every fetched value is checked.

#include "base/byte_order.hpp"
#include "bench/benchmark.hpp"
#include "bench/pair.hpp"

namespace sennit::tool::bench {
namespace {

using Word = std::uint64_t;

// The follower's memory: a counter, then a linked list.
constexpr std::size_t kListStart = 64, kLinks = 4093, kLinkStep = 1021;

Word link_offset(Word link) { return kListStart + link * sizeof(Word); }
Word link_after(Word link) { return (link + kLinkStep) % kLinks; }

class Atomics {
 public:
  explicit Atomics(Pair& pair)
      : pair_(pair), fetched_(reinterpret_cast<Word*>(pair.memory().data()), pair.options().window) {
    for (Word link = 0; link < kLinks; ++link) store(&pair.memory()[link_offset(link)], link_after(link));
  }

  void measure(const char* name, void (Atomics::*step)(), std::size_t operations_per_step = 1) {
    std::vector<Duration> times(1, Duration(1));
    const std::size_t count = pair_.repeat_until_timed(4, [&](std::size_t count) {
      if (pair_.leads()) times = time_each(count, [&](std::size_t) { (this->*step)(); });
    });
    Row row{{"operation", name}, {"window", operations_per_step}, {"count", count * operations_per_step}};
    add_percentiles(row, std::move(times));
    row["million_per_s"] = operations_per_step / row["mean_us"].get<double>();
    pair_.report(row);
  }

  void fetch_add() { fetch_adds(1); }
  void fetch_add_window() { fetch_adds(fetched_.size()); }

  void compare_swap() {
    const Word next = counter_ + 1;
    const Atomic swap{.op = AtomicOp::compare_swap, .operand = &next, .compare = &counter_, .result = &fetched_[0]};
    pair_.endpoint().atomic(pair_.other(), pair_.remote(), swap).check();
    pair_.complete(1);
    expect_data(fetched_[0] == counter_++, "a compare-swap");
  }

  void follow_link() {
    pair_.endpoint().read(pair_.other(), pair_.remote() + link_offset(link_), fetched_.first(1)).check();
    pair_.complete(1);
    expect_data(fetched_[0] == link_after(link_), "a read");
    link_ = fetched_[0];
  }

 private:
  void fetch_adds(std::size_t count) {
    for (std::size_t i = 0; i < count; ++i) {
      pair_.endpoint().fetch_add(pair_.other(), pair_.remote(), 1, fetched_[i], {.more = i + 1 < count}).check();
    }
    pair_.complete(count);
    for (const Word value : fetched_.first(count)) expect_data(value == counter_++, "a fetch-add");
  }

  Pair& pair_;
  std::span<Word> fetched_;
  Word counter_ = 0, link_ = 0;
};

void define_atomic(CLI::App& app) {
  const auto options = std::make_shared<PairOptions>();
  options->define_window(app);
  options->define(app);
  app.callback([options] {
    Pair::run("atomic", *options, link_offset(kLinks + options->window), [&](Pair& pair) {
      Atomics atomics(pair);
      atomics.measure("fetch_add", &Atomics::fetch_add);
      atomics.measure("compare_swap", &Atomics::compare_swap);
      atomics.measure("read_chain", &Atomics::follow_link);
      atomics.measure("fetch_add", &Atomics::fetch_add_window, options->window);
    });
  });
}

const Benchmark kAtomic("atomic", "Chains of dependent atomics and reads, and a window of fetch-adds", define_atomic);

}  // namespace
}  // namespace sennit::tool::bench
