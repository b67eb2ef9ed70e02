// Remote atomics (P3), against a model written from the header's words.
#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <numeric>

#include "conformance/suite.hpp"

namespace sennit::test {
namespace {

bool is_for_integers(AtomicOp op) {
  return (op >= AtomicOp::bit_or && op <= AtomicOp::bit_xor) || op == AtomicOp::masked_swap;
}

template <class T>
T model(AtomicOp op, T target, T operand, T compare) {
  using enum AtomicOp;
  if constexpr (std::is_integral_v<T>) {
    const std::uint64_t a = target, b = operand, mask = compare;  // NOLINT(bugprone-signed-char-misuse): they wrap.
    if (op == sum) return static_cast<T>(a + b);
    if (op == product) return static_cast<T>(a * b);
    if (op == bit_or) return static_cast<T>(a | b);
    if (op == bit_and) return static_cast<T>(a & b);
    if (op == bit_xor) return static_cast<T>(a ^ b);
    if (op == masked_swap) return static_cast<T>((b & mask) | (a & ~mask));
  }
  switch (op) {
    case sum:
      return target + operand;
    case product:
      return target * operand;
    case min:
      return std::min(target, operand);
    case max:
      return std::max(target, operand);
    case logical_or:
      return target != 0 || operand != 0;
    case logical_and:
      return target != 0 && operand != 0;
    case logical_xor:
      return (target != 0) != (operand != 0);
    case write:
      return operand;
    case compare_swap:
      return compare == target ? operand : target;
    case compare_swap_ne:
      return compare != target ? operand : target;
    case compare_swap_le:
      return compare <= target ? operand : target;
    case compare_swap_lt:
      return compare < target ? operand : target;
    case compare_swap_ge:
      return compare >= target ? operand : target;
    case compare_swap_gt:
      return compare > target ? operand : target;
    default:
      return target;
  }
}

/// One atomic on a vector that holds every combination of a few values as target, operand and comparand.
template <class T>
struct Trial {
  static constexpr std::array<T, 4> kValues{0, 3, static_cast<T>(-2), static_cast<T>(101)};
  using Vector = std::array<T, 64>;

  Trial(AtomicOp operation, bool fetching) : op(operation), fetches(fetching) {
    for (std::size_t i = 0; i < initial.size(); ++i) {
      initial[i] = kValues[i % 4];
      operand[i] = kValues[i / 4 % 4];
      compare[i] = kValues[i / 16];
    }
  }

  void post(Rank& rank, RemoteAddress place) {
    rank.endpoint.write(rank.other(), place, initial).check();
    const Atomic atomic{.op = op,
                        .type = atomic_type_of<T>(),
                        .count = initial.size(),
                        .operand = op == AtomicOp::read ? nullptr : operand.data(),
                        .compare = op >= AtomicOp::compare_swap ? compare.data() : nullptr,
                        .result = fetches ? fetched.data() : nullptr};
    rank.endpoint.atomic(rank.other(), place, atomic).check();
    rank.endpoint.read(rank.other(), place, after).check();
  }

  void check() const {
    SCOPED_TRACE(testing::Message() << "operation " << int(op) << ", type " << int(atomic_type_of<T>()));
    Vector expected{};
    for (std::size_t i = 0; i < initial.size(); ++i) expected[i] = model(op, initial[i], operand[i], compare[i]);
    EXPECT_EQ(after, expected);
    EXPECT_EQ(fetched, fetches ? initial : Vector{});
  }

  AtomicOp op;
  bool fetches;
  Vector initial{}, operand{}, compare{}, fetched{}, after{};
};

template <class T>
void try_every_operation(Rank& rank, RemoteAddress remote) {
  std::deque<Trial<T>> trials;
  for (int code = 0; code <= static_cast<int>(AtomicOp::masked_swap); ++code) {
    const auto op = static_cast<AtomicOp>(code);
    if (std::is_floating_point_v<T> && is_for_integers(op)) continue;
    trials.emplace_back(op, true);
    if (op != AtomicOp::read) trials.emplace_back(op, false);
  }
  for (std::size_t i = 0; i < trials.size(); ++i) trials[i].post(rank, remote + i * sizeof trials[i].initial);
  rank.finish(3 * trials.size());
  for (const Trial<T>& trial : trials) trial.check();
}

TEST_P(Conformance, EveryAtomicWorksOnEveryType) {
  run(2, [](Rank& rank) {
    std::vector<std::uint64_t> memory(64 * 64);
    const MemoryRegion region(rank.domain, memory);
    const RemoteAddress remote = rank.from(1, region.remote());
    const auto try_types = [&](auto... samples) { (try_every_operation<decltype(samples)>(rank, remote), ...); };
    if (rank.id == 0) {
      try_types(std::int8_t{}, std::uint8_t{}, std::int16_t{}, std::uint16_t{}, std::int32_t{}, std::uint32_t{},
                std::int64_t{}, std::uint64_t{}, float{}, double{});
    }
    rank.barrier();
  });
}

TEST_P(Conformance, TheLongestVectorOfAtomicsIsTaken) {
  run(2, [](Rank& rank) {
    using Vector = std::vector<std::uint32_t>;
    const std::size_t count = Limits::atomic_bytes / sizeof(std::uint32_t);
    Vector memory(count, 1), ones(count, 1), twos(count, 2), before(count);
    const MemoryRegion region(rank.domain, memory);
    const RemoteAddress remote = rank.from(1, region.remote());
    const Atomic swap{AtomicOp::compare_swap, AtomicType::u32, count, twos.data(), ones.data(), before.data()};
    if (rank.id == 0) {
      EXPECT_EQ(rank.finish(rank.endpoint.atomic(rank.other(), remote, swap)).operation, Operation::atomic);
      EXPECT_EQ(before, ones);
      rank.finish(rank.endpoint.atomic(rank.other(), remote, swap));
      EXPECT_EQ(before, twos);
    }
    rank.barrier();
  });
}

TEST_P(Conformance, EachFetchAndAddIsAppliedExactlyOnce) {
  static constexpr int kRanks = 3;
  using Tickets = std::array<std::uint32_t, 2'000>;
  run(kRanks, [](Rank& rank) {
    std::uint32_t counter = 0;
    const MemoryRegion region(rank.domain, bytes_of(counter));
    const RemoteAddress remote = rank.from(0, region.remote());
    Tickets tickets{};
    for (std::uint32_t& ticket : tickets) rank.endpoint.fetch_add(Peer(0), remote, 1, ticket).check();
    rank.finish(tickets.size());
    EXPECT_TRUE(std::ranges::is_sorted(tickets));
    std::vector<std::uint32_t> all, expected(kRanks * tickets.size());
    for (const Tickets& some : rank.all_gather(tickets)) all.insert(all.end(), some.begin(), some.end());
    std::ranges::sort(all);
    std::iota(expected.begin(), expected.end(), 0);
    EXPECT_TRUE(all == expected);
    EXPECT_EQ(std::atomic_ref(counter).load(), rank.id == 0 ? all.size() : 0);
  });
}

}  // namespace
}  // namespace sennit::test
