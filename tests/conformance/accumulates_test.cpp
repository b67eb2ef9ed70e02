// Accumulates: any size, each element once, and what a tally makes of repeats.
#include <algorithm>
#include <numeric>

#include "conformance/suite.hpp"

namespace sennit::test {
namespace {

constexpr Accumulation kSumOfWords{.type = AtomicType::u64};

std::vector<std::uint64_t> words(std::size_t count, std::uint64_t factor) {
  std::vector<std::uint64_t> values(count);
  for (std::size_t i = 0; i < count; ++i) values[i] = (i + 1) * 0x9e3779b97f4a7c15 * factor;
  return values;
}

/// Atomics are held to a model elsewhere, so here they are the model.
template <class T>
void compare_with_atomics(Rank& rank, RemoteAddress remote) {
  constexpr std::array<T, 5> kValues{0, 3, static_cast<T>(-2), static_cast<T>(101), 1};
  std::vector<T> initial(203), operand(initial.size()), by_atomic(initial.size()), by_accumulate(initial.size());
  for (std::size_t i = 0; i < initial.size(); ++i)
    std::tie(initial[i], operand[i]) = std::pair(kValues[i % 5], kValues[i / 5 % 5]);
  for (int code = 0; code <= static_cast<int>(AtomicOp::write); ++code) {
    const auto op = static_cast<AtomicOp>(code);
    if (op == AtomicOp::read || (std::is_floating_point_v<T> && op >= AtomicOp::bit_or && op <= AtomicOp::bit_xor))
      continue;
    rank.endpoint.write(rank.other(), remote, initial).check();
    rank.endpoint.atomic(rank.other(), remote, {op, atomic_type_of<T>(), operand.size(), operand.data()}).check();
    rank.endpoint.read(rank.other(), remote, by_atomic).check();
    rank.endpoint.write(rank.other(), remote, initial, {.fence = true}).check();
    rank.endpoint.accumulate(rank.other(), remote, operand, {op, atomic_type_of<T>()}).check();
    rank.endpoint.read(rank.other(), remote, by_accumulate).check();
    rank.finish(6);
    EXPECT_EQ(by_accumulate, by_atomic) << "operation " << code << ", type " << int(atomic_type_of<T>());
  }
}

TEST_P(Conformance, AccumulatesAgreeWithAtomicsOnEveryType) {
  run(2, [](Rank& rank) {
    const MemoryRegion region = rank.domain.allocate(4096);
    const RemoteAddress remote = rank.from(1, region.remote());
    const auto try_types = [&](auto... samples) { (compare_with_atomics<decltype(samples)>(rank, remote + 8), ...); };
    if (rank.id == 0) {
      try_types(std::int8_t{}, std::uint8_t{}, std::int16_t{}, std::uint16_t{}, std::int32_t{}, std::uint32_t{},
                std::int64_t{}, std::uint64_t{}, float{}, double{});
    }
    rank.barrier();
  });
}

TEST_P(Conformance, AccumulatesOfAnySizeFromSeveralRanksAllCount) {
  run(3, [](Rank& rank) {
    for (const std::size_t count : {0, 1, 5, 513, 8191, 300'001}) {
      const MemoryRegion region = rank.domain.allocate(8 * count + 8);
      const RemoteAddress remote = rank.from(0, region.remote());
      const std::vector<std::uint64_t> values = words(count, rank.id + 1);
      for (int i = 0; i < 2; ++i) rank.endpoint.accumulate(Peer(0), remote, values, kSumOfWords).check();
      rank.finish(2);
      rank.barrier();
      if (rank.id != 0) continue;
      EXPECT_TRUE(std::ranges::equal(region.as<std::uint64_t>().first(count), words(count, 12))) << count;
      EXPECT_EQ(region.as<std::uint64_t>().back(), 0U);
    }
  });
}

TEST_P(Conformance, AccumulatesThatShareATallyCountOnce) {
  run(3, [](Rank& rank) {
    constexpr std::size_t kCount = 200'003, kDone = 70'001;
    const MemoryRegion image = rank.domain.allocate(8 * kCount), tally = rank.domain.allocate(8);
    const std::vector<std::uint64_t> shot = words(kCount, 1);
    // As a sender that died would have left them.
    std::copy_n(shot.begin(), kDone, image.as<std::uint64_t>().begin());
    tally.as<std::uint64_t>()[0] = kDone;
    const Accumulation how{.type = AtomicType::u64, .once = rank.from(0, tally.remote()), .values_may_differ = true};
    const RemoteAddress remote = rank.from(0, image.remote());
    for (int i = 0; i < 2; ++i)
      EXPECT_EQ(rank.endpoint.async_accumulate(Peer(0), remote, shot, how).wait().status, Errc::ok);
    rank.barrier();
    if (rank.id != 0) return;
    EXPECT_TRUE(std::ranges::equal(image.as<std::uint64_t>(), shot));
    EXPECT_EQ(tally.as<std::uint64_t>()[0], kCount);
  });
}

TEST_P(Conformance, AccumulatesFinishOnlyWhatTheSameValuesBegan) {
  run(2, [](Rank& rank) {
    constexpr std::size_t kCount = 20'003, kDone = 7'001;
    const MemoryRegion image = rank.domain.allocate(8 * kCount), state = rank.domain.allocate(24);
    const RemoteAddress remote = rank.from(1, image.remote()), tally = rank.from(1, state.remote());
    const std::vector<std::uint64_t> shot = words(kCount, 1);
    std::vector<std::uint64_t> other = shot;
    other.back() ^= 1;
    const Accumulation how{.type = AtomicType::u64, .once = tally, .digest = tally + 8};
    const auto add = [&](const std::vector<std::uint64_t>& values, const Accumulation& terms, Errc expected) {
      if (rank.id == 0) {
        const Status status = rank.endpoint.async_accumulate(Peer(1), remote, values, terms).wait().status;
        EXPECT_EQ(status, expected);
        EXPECT_EQ(status.outcome(), Status(expected).outcome());
      }
      rank.barrier();
    };
    // Checks the image, and then makes it what a sender that died, or a checkpoint of that moment, would have left.
    const auto expect_and_go_back = [&](const std::vector<std::uint64_t>& values, bool keeps_digest) {
      if (rank.id == 1) {
        EXPECT_TRUE(std::ranges::equal(image.as<std::uint64_t>(), values));
        EXPECT_EQ(state.as<std::uint64_t>()[0], kCount);
        EXPECT_EQ(state.as<std::uint64_t>()[2], 0U);
        std::ranges::fill(image.as<std::uint64_t>().subspan(kDone), 0);
        state.as<std::uint64_t>()[0] = kDone;
        if (!keeps_digest) state.as<std::uint64_t>()[1] = 0;
      }
      rank.barrier();
    };
    add(shot, {.type = AtomicType::u64, .once = tally}, Errc::values_differ);
    add(shot, {.type = AtomicType::u64, .digest = tally}, Errc::invalid_argument);
    add(shot, {.type = AtomicType::u64, .once = tally, .digest = tally}, Errc::invalid_argument);
    add(shot, {.type = AtomicType::u64, .once = tally, .digest = tally + 24}, Errc::out_of_bounds);
    add(shot, how, Errc::ok);
    add(other, how, Errc::ok);  // A full tally takes nothing more.
    expect_and_go_back(shot, true);
    add(other, how, Errc::values_differ);
    add(shot, how, Errc::ok);
    expect_and_go_back(shot, false);  // As a tally that was stored before there were digests.
    add(shot, how, Errc::values_differ);
    add(other, {.type = AtomicType::u64, .once = tally, .values_may_differ = true}, Errc::ok);
    expect_and_go_back(other, false);
  });
}

TEST_P(Conformance, AccumulatesThatAreRefusedChangeNothing) {
  run(2, [](Rank& rank) {
    const MemoryRegion image = rank.domain.allocate(64), sealed = rank.domain.allocate(8, {.rights = Rights::read});
    std::uint64_t stale = 5;
    const MemoryRegion tally(rank.domain, bytes_of(stale));
    const RemoteAddress remote = rank.from(1, image.remote()), read_only = rank.from(1, sealed.remote());
    const RemoteAddress too_high = rank.from(1, tally.remote());
    const std::vector<std::uint64_t> values = words(4, 1);
    const auto outcome = [&](RemoteAddress target, const Accumulation& how) {
      const Status status = rank.outcome(rank.endpoint.accumulate(Peer(1), target, values, how));
      EXPECT_EQ(status.outcome(), Outcome::did_not_happen);
      return status;
    };
    const auto once_at = [](RemoteAddress place) {
      return Accumulation{.type = AtomicType::u64, .once = place, .values_may_differ = true};
    };
    if (rank.id == 0) {
      EXPECT_EQ(outcome(remote, {}), Errc::invalid_argument);
      EXPECT_EQ(outcome(remote, {AtomicOp::read, AtomicType::u64}), Errc::invalid_argument);
      EXPECT_EQ(outcome(remote, {AtomicOp::compare_swap, AtomicType::u64}), Errc::invalid_argument);
      EXPECT_EQ(outcome(remote, {AtomicOp::bit_or, AtomicType::f64}), Errc::unsupported);
      EXPECT_EQ(rank.endpoint.accumulate(Peer(1), remote, {values.data(), 12}, kSumOfWords), Errc::invalid_argument);
      EXPECT_EQ(outcome(remote + 4, kSumOfWords), Errc::misaligned);
      EXPECT_EQ(outcome(remote + 40, kSumOfWords), Errc::out_of_bounds);
      EXPECT_EQ(outcome(read_only, kSumOfWords), Errc::access_denied);
      EXPECT_EQ(outcome(remote, once_at(RemoteAddress{})), Errc::bad_key);
      EXPECT_EQ(outcome(remote, once_at(read_only)), Errc::access_denied);
      EXPECT_EQ(outcome(remote, once_at(remote + 44)), Errc::misaligned);
      EXPECT_EQ(outcome(remote, once_at(remote + 64)), Errc::out_of_bounds);
      EXPECT_EQ(outcome(remote, once_at(too_high)), Errc::invalid_argument);
    }
    rank.barrier();
    EXPECT_EQ(std::ranges::count(image.as<std::uint64_t>(), 0), 8);
  });
}

}  // namespace
}  // namespace sennit::test
