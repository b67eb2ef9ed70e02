// The messaging layer alone: two messengers in one thread, each record handed straight across. So a figure is the sum
// of both sides' work, and has no transport in it.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <random>
#include <vector>

#include "messaging/messenger.hpp"

namespace sennit::messaging {
namespace {

constexpr PeerIndex kOther{0};

struct Side final : Sink, TransportNotes {
  explicit Side(const Settings& settings) : messenger(settings, statistics, regions, *this) { messenger.attach(*this); }

  void completed(Completion& completion, PeerIndex, Counter*, bool) override { successes += completion.status.ok(); }
  void accessed(RemoteAccess, Counter*) override {}
  void peer_changed(PeerEvent&, PeerIndex) override {}
  void request_send(PeerIndex) override {}
  void watch(PeerIndex) override {}
  void abort(PeerIndex, Errc) override {}

  bool hand_over(Side& to) {
    std::array<std::byte, kMaxRecordHeader> header;
    OutRecord record{.header = header.data()};
    bool any = false;
    for (; messenger.next_record(kOther, kMaxRecordPayload, record); any = true) {
      to.messenger.record_arrived(kOther, {header.data(), record.header_size}, record.payload.size(), record.payload);
      if (record.loan != 0) messenger.released(record.loan);
    }
    return any;
  }

  Statistics statistics;
  RegionTable regions;
  Messenger messenger;
  std::int64_t successes = 0;
};

struct Pair {
  explicit Pair(const Settings& settings = {}) : sender(settings), receiver(settings) {}

  void settle() {
    for (bool moved = true; moved;) {
      moved = sender.hand_over(receiver);
      moved |= receiver.hand_over(sender);
    }
  }

  void report(benchmark::State& state, std::int64_t batch) const {
    if (sender.successes != state.iterations() * batch) state.SkipWithError("not everything completed");
    state.counters["per_operation"] = {static_cast<double>(batch),
                                       benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
  }

  Side sender, receiver;
};

void stream(benchmark::State& state) {
  const std::int64_t window = state.range(1);
  std::vector<std::byte> out(state.range(0)), in(out.size());
  Pair pair;
  for (auto _ : state) {
    for (std::int64_t i = 0; i < window; ++i) pair.receiver.messenger.receive(kOther, i, in, {}).check();
    for (std::int64_t i = 0; i < window; ++i) pair.sender.messenger.send(kOther, i, out, {}).check();
    pair.settle();
  }
  pair.report(state, window);
}
BENCHMARK(stream)->ArgNames({"bytes", "window"})->Args({8, 1})->Args({8, 64})->Args({4096, 64});

void fetch_add(benchmark::State& state) {
  std::uint64_t target = 0, one = 1, before = 0;
  Pair pair;
  pair.receiver.regions.open(RegionKey{1}, bytes_of(target), {}).check();
  for (auto _ : state) {
    pair.sender.messenger.atomic(kOther, {RegionKey{1}}, {.operand = &one, .result = &before}, {}).check();
    pair.settle();
  }
  pair.report(state, 1);
}
BENCHMARK(fetch_add);

enum class Deep { early_messages, posted_receives };
enum class Order { reverse, random };

/// One side queues `depth` entries, and the other then comes for them in another order. Receives ignore a bit, as all
/// of Open MPI's do.
void matching(benchmark::State& state, Deep deep, Order order) {
  const std::size_t depth = state.range(0);
  std::vector<Tag> rising(depth);
  std::iota(rising.begin(), rising.end(), 0);
  std::vector<Tag> mixed(rising.rbegin(), rising.rend());
  if (order == Order::random) std::ranges::shuffle(mixed, std::mt19937(1));

  Pair pair({.send_queue = depth, .receive_queue = depth, .early_bytes = 64 * depth, .early_messages = 2 * depth});
  std::uint64_t out = 0, in = 0;
  const auto send = [&](Tag tag) { pair.sender.messenger.send(kOther, tag, bytes_of(out), {}).check(); };
  const auto receive = [&](Tag tag) {
    pair.receiver.messenger.receive(kOther, tag, bytes_of(in), {.ignore = Tag{1} << 32}).check();
  };
  const auto run = [&](const std::vector<Tag>& tags, auto post) {
    for (std::size_t i = 0; i < depth; ++i) {
      post(tags[i]);
      if (i % 64 == 63) pair.settle();
    }
    pair.settle();
  };
  const auto once = [&] {
    deep == Deep::early_messages ? run(rising, send) : run(rising, receive);
    deep == Deep::early_messages ? run(mixed, receive) : run(mixed, send);
  };
  once();  // Grows the pools.
  pair.sender.successes = 0;
  for (auto _ : state) once();
  pair.report(state, depth);
}
BENCHMARK_CAPTURE(matching, early_reverse, Deep::early_messages, Order::reverse)->Arg(1000)->Arg(1000000);
BENCHMARK_CAPTURE(matching, early_random, Deep::early_messages, Order::random)->Arg(1000)->Arg(1000000);
BENCHMARK_CAPTURE(matching, posted_reverse, Deep::posted_receives, Order::reverse)->Arg(1000)->Arg(1000000);
BENCHMARK_CAPTURE(matching, posted_random, Deep::posted_receives, Order::random)->Arg(1000)->Arg(1000000);

}  // namespace
}  // namespace sennit::messaging

BENCHMARK_MAIN();
