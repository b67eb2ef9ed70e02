// `sennit bench latency`: half a round trip for messages, and from post to completion for reads and writes.
#include <algorithm>

#include "bench/benchmark.hpp"
#include "bench/pair.hpp"

namespace sennit::tool::bench {
namespace {

constexpr Tag kPingTag = 1;
constexpr std::size_t kBuffers = 3;

/// The leader sends from its first buffer and gets the echo in its second. The follower's buffers take turns, since
/// an echo's send completes only after the leader has it.
class PingPong {
 public:
  PingPong(Pair& pair, std::size_t size) : pair_(pair), size_(size) {}

  std::vector<Duration> lead(std::size_t count) {
    const std::size_t stamp_bytes = std::min(size_, sizeof count);
    std::vector<Duration> times = time_each(count, [&](std::size_t round) {
      std::memcpy(buffer(0).data(), &round, stamp_bytes);
      pair_.endpoint().send(pair_.other(), kPingTag, buffer(0)).check();
      pair_.endpoint().receive(pair_.other(), kPingTag, buffer(1)).check();
      pair_.complete(2);
      expect_data(std::memcmp(buffer(1).data(), &round, stamp_bytes) == 0, "an echo");
    });
    expect_data(std::ranges::equal(buffer(0), buffer(1)), "the last echo");
    return times;
  }

  void follow(std::size_t count) {
    sent_ = received_ = 0;
    for (std::size_t round = 0; round < count; ++round) {
      while (round - sent_ >= kBuffers) tally();
      pair_.endpoint().receive(pair_.other(), kPingTag, buffer(round)).check();
      while (received_ <= round) tally();
      pair_.endpoint().send(pair_.other(), kPingTag, buffer(round)).check();
    }
    while (sent_ < count) tally();
  }

 private:
  Bytes buffer(std::size_t index) { return pair_.memory().subspan(index % kBuffers * size_, size_); }
  void tally() {
    for (const Completion& done : pair_.completions()) ++(done.operation == Operation::send ? sent_ : received_);
  }

  Pair& pair_;
  std::size_t size_;
  std::size_t sent_ = 0, received_ = 0;
};

void measure(Pair& pair, std::size_t size) {
  const bool messages = pair.options().operation == Operation::send;
  PingPong ping_pong(pair, size);
  std::vector<Duration> times(1);
  pair.prepare_transfers(size);
  const std::size_t count = pair.repeat_until_timed(4, [&](std::size_t count) {
    if (messages && pair.leads()) {
      times = ping_pong.lead(count);
    } else if (messages) {
      ping_pong.follow(count);
    } else if (pair.leads()) {
      times = time_each(count, [&](std::size_t) { pair.post_transfer(0, size), pair.complete(1); });
    }
  });
  const std::size_t stamped = messages ? std::min(size, sizeof count) : 0;
  pair.check_transferred(stamped, size - stamped);

  Row row{{"bytes", size}, {"count", count}};
  add_percentiles(row, std::move(times), messages ? 0.5 : 1);
  pair.report(row);
}

void define(CLI::App& app) {
  const auto options = std::make_shared<PairOptions>();
  options->define_transfers(app, {0, 8, 64, 512, 1 << 10, 4 << 10, 16 << 10, 64 << 10, 256 << 10, 1 << 20});
  options->define(app);
  app.callback([options] {
    Pair::run("latency", *options, kBuffers * std::ranges::max(options->sizes), [&](Pair& pair) {
      for (const std::size_t size : options->sizes) measure(pair, size);
    });
  });
}

const Benchmark kLatency("latency", "Half a round trip for messages; the whole time for a read or write", define);

}  // namespace
}  // namespace sennit::tool::bench
