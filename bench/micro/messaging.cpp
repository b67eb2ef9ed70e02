// A sender and a receiver in one thread, so each figure is the sum of both sides' work. `Messengers` is the messaging
// layer alone, each record handed straight across; `Endpoints` is the whole library, over SENNIT_PROVIDERS.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <random>
#include <vector>

#include "messaging/messenger.hpp"
#include "sennit/sennit.hpp"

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

struct Messengers {
  explicit Messengers(const Settings& settings = {}) : sender(settings), receiver(settings) {}

  Status send(Tag tag, const ConstIoVec& data) { return sender.messenger.send(kOther, tag, data, {}); }
  Status receive(Tag tag, const IoVec& buffer, const ReceiveOptions& options) {
    return receiver.messenger.receive(kOther, tag, buffer, options);
  }
  void settle() {
    for (bool moved = true; moved;) {
      moved = sender.hand_over(receiver);
      moved |= receiver.hand_over(sender);
    }
  }
  std::int64_t sends_done() const { return sender.successes; }

  Side sender, receiver;
};

class Endpoints {
 public:
  explicit Endpoints(const Settings& settings) : fabric_(settings) {}

  Status send(Tag tag, const ConstIoVec& data) { return sender_.send(to_, tag, data, {.more = true}); }
  Status receive(Tag tag, const IoVec& buffer, const ReceiveOptions& options) {
    return receiver_.receive(from_, tag, buffer, options);
  }
  void settle() {
    // What one poll sends, the next may be the first to see.
    for (int empty = 0; empty < 3;) {
      const std::size_t count = queue_.poll(completions_);
      for (const Completion& done : std::span(completions_).first(count)) {
        sends_done_ += done.check().operation == Operation::send;
      }
      empty = count == 0 ? empty + 1 : 0;
    }
  }
  std::int64_t sends_done() const { return sends_done_; }

 private:
  Fabric fabric_;
  Domain domain_{fabric_};
  AddressVector peers_{domain_};
  CompletionQueue queue_{domain_};
  Endpoint sender_{domain_, peers_, queue_}, receiver_{domain_, peers_, queue_};
  Peer from_ = peers_.insert(sender_.address()), to_ = peers_.insert(receiver_.address());
  std::array<Completion, 64> completions_;
  std::int64_t sends_done_ = 0;
};

void report(benchmark::State& state, std::int64_t done, std::int64_t batch) {
  if (done != state.iterations() * batch) state.SkipWithError("not everything completed");
  state.counters["per_operation"] = {static_cast<double>(batch),
                                     benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

void stream(benchmark::State& state) {
  const std::int64_t window = state.range(1);
  std::vector<std::byte> out(state.range(0)), in(out.size());
  Messengers pair;
  for (auto _ : state) {
    for (std::int64_t i = 0; i < window; ++i) pair.receive(i, in, {}).check();
    for (std::int64_t i = 0; i < window; ++i) pair.send(i, out).check();
    pair.settle();
  }
  report(state, pair.sends_done(), window);
}
BENCHMARK(stream)->ArgNames({"bytes", "window"})->Args({8, 1})->Args({8, 64})->Args({4096, 64});

void fetch_add(benchmark::State& state) {
  std::uint64_t target = 0, one = 1, before = 0;
  Messengers pair;
  pair.receiver.regions.open(RegionKey{1}, bytes_of(target), {}).check();
  for (auto _ : state) {
    pair.sender.messenger.atomic(kOther, {RegionKey{1}}, {.operand = &one, .result = &before}, {}).check();
    pair.settle();
  }
  report(state, pair.sends_done(), 1);
}
BENCHMARK(fetch_add);

/// One side queues `depth` entries, unexpected messages or posted receives, and the other then comes for them in
/// reverse or random order. Receives ignore a bit, as all of Open MPI's do.
template <class Pair>
void matching(benchmark::State& state) {
  const std::int64_t depth = state.range(0);
  const bool unexpected = state.range(1) != 0;
  std::vector<Tag> rising(depth);
  std::iota(rising.begin(), rising.end(), 0);
  std::vector<Tag> mixed(rising.rbegin(), rising.rend());
  if (state.range(2) != 0) std::ranges::shuffle(mixed, std::mt19937(1));

  Settings settings = Settings::from_environment();
  settings.send_queue = settings.receive_queue = depth;
  settings.unexpected_messages = 2 * depth;
  Pair pair(settings);
  std::uint64_t out = 0, in = 0;
  const auto post_all = [&](const std::vector<Tag>& tags, bool sends) {
    for (std::int64_t i = 0; i < depth; ++i) {
      (sends ? pair.send(tags[i], bytes_of(out)) : pair.receive(tags[i], bytes_of(in), {.ignore = Tag{1} << 32}))
          .check();
      if (i % 64 == 63) pair.settle();
    }
    pair.settle();
  };
  const auto once = [&] {
    const std::int64_t goal = pair.sends_done() + depth;
    post_all(rising, unexpected);
    post_all(mixed, !unexpected);
    while (pair.sends_done() < goal) pair.settle();
  };
  once();  // Opens the session, and grows the pools.
  for (auto _ : state) once();
  report(state, pair.sends_done() - depth, depth);
}

void depths_and_orders(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"depth", "early", "random"})->ArgsProduct({{1000, 1000000}, {0, 1}, {0, 1}});
}
BENCHMARK(matching<Messengers>)->Apply(depths_and_orders);
BENCHMARK(matching<Endpoints>)->Apply(depths_and_orders);

}  // namespace
}  // namespace sennit::messaging

BENCHMARK_MAIN();
