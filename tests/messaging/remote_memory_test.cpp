#include <numeric>

#include "fixture.hpp"
#include "messaging/records.hpp"

namespace sennit::messaging::test {
namespace {

constexpr RegionKey kKey{0x5eed};
constexpr RemoteAddress kStart{kKey, 0};

class RemoteMemory : public Fixture {
 protected:
  Data memory = pattern(1 << 20, 1);
};

TEST_F(RemoteMemory, WritesAndReadsFollowAModelAcrossPiecesAndABase) {
  const Bytes all(memory);
  const std::vector<Bytes> pieces{all.first(1000), all.subspan(1000, 0), all.subspan(1000, 7), all.subspan(1007)};
  ASSERT_OK(b().regions.open(kKey, pieces, {.base = 1ULL << 40, .write_counter = some_counter()}));
  Data model = memory;
  Random random(1);
  for (int round = 0; round < 100; ++round) {
    std::deque<Data> sources;
    for (int i = 0; i < 4; ++i) {
      const std::size_t offset = random.below(2000);
      const Data& source = sources.emplace_back(pattern(random.below(1 << random.below(20)), random.next()));
      std::ranges::copy(source, model.begin() + offset);
      ASSERT_OK(a()->write(kB, kStart + (1ULL << 40) + offset, source, {.quiet = true}));
    }
    Data got(random.below(1 << random.below(20)));
    const std::vector<Bytes> halves{Bytes(got).first(got.size() / 2), Bytes(got).subspan(got.size() / 2)};
    ASSERT_OK(a()->read(kB, kStart + (1ULL << 40), halves, {.context = context(1)}));
    ASSERT_OK(outcome(a(), 1).status);
    ASSERT_TRUE(std::equal(got.begin(), got.end(), model.begin()));
  }
  EXPECT_EQ(memory, model);
  EXPECT_EQ(std::tuple(b().remote_reads, b().remote_writes, b().region_writes), std::tuple(100U, 400U, 400U));
}

// A probe faults every page in, under the domain's lock, so gigabytes at once would leave all peers unanswered.
TEST_F(RemoteMemory, ALongAccessToASparseRegionIsProbedPieceByPieceAndStopsAtAHole) {
  static std::size_t longest = 0;
  static const std::byte* hole = nullptr;
  const PageProbe probe = [](Bytes range, bool) {
    longest = std::max(longest, range.size());
    return range.data() + range.size() <= hole;
  };
  Data target(3 * Region::kLongestProbe), got(target.size());
  const Data source = pattern(target.size(), 2);
  ASSERT_OK(b().regions.open(kKey, target, {.sparse = true}, probe));
  const SendOptions options{.context = context(1)};

  hole = &target[2 * Region::kLongestProbe + 1];
  ASSERT_OK(a()->write(kB, kStart, source, options));
  const Status cut_short = outcome(a(), 1).status;
  EXPECT_EQ(cut_short, Errc::out_of_bounds);
  EXPECT_EQ(cut_short.outcome(), Outcome::may_have_happened);
  EXPECT_TRUE(std::all_of(hole, hole + Region::kLongestProbe - 1, [](std::byte byte) { return byte == std::byte{}; }));
  ASSERT_OK(a()->read(kB, kStart, got, options));
  EXPECT_EQ(outcome(a(), 1).status, Errc::out_of_bounds);

  hole = target.data() + target.size();
  ASSERT_OK(a()->write(kB, kStart, source, options));
  ASSERT_OK(outcome(a(), 1).status);
  ASSERT_OK(a()->read(kB, kStart, got, options));
  ASSERT_OK(outcome(a(), 1).status);
  EXPECT_TRUE(got == source);
  EXPECT_LE(longest, Region::kLongestProbe);
}

TEST_F(RemoteMemory, ReadsOfASparseRegionProbeNoMoreThanTheySend) {
  static std::size_t probed = 0;
  probed = 0;
  const PageProbe probe = [](Bytes range, bool) { return (probed += range.size()) <= 1000; };
  ASSERT_OK(b().regions.open(kKey, memory, {.sparse = true}, probe));
  Data got(memory.size());
  for (std::uintptr_t i = 0; i < 100; ++i) ASSERT_OK(a()->read(kB, kStart, got, {.context = context(i)}));
  world().drain(kA, kB);
  ASSERT_TRUE(world().pull_record(kB, kA, 1000));
  EXPECT_EQ(probed, 1000U);
  EXPECT_STATUS(outcome(a(), 0).status, out_of_bounds, may_have_happened);
  EXPECT_STATUS(outcome(a(), 1).status, out_of_bounds, did_not_happen);
}

TEST_F(RemoteMemory, ImmediateDataFollowsTheLastByte) {
  ASSERT_OK(b().regions.open(kKey, memory, {}));
  const Data source = pattern(memory.size(), 2);
  ASSERT_OK(a()->write(kB, kStart, source, {.data = 9}));
  while (b().reports.empty()) world().step();
  EXPECT_EQ(memory, source);
  const Report& report = b().reports[0];
  EXPECT_EQ(std::tuple(report.operation, report.data, report.size, report.from),
            std::tuple(Operation::remote_write, 9U, source.size(), kA));
}

TEST_F(RemoteMemory, BadRmaOperationsGetErrorsAndTouchNothing) {
  ASSERT_OK(b().regions.open(kKey, Bytes(memory).first(4096), {.base = 64}));
  ASSERT_OK(b().regions.open(RegionKey{2}, memory, {.rights = Rights::read}));
  ASSERT_OK(b().regions.open(RegionKey{3}, memory, {.rights = Rights::write}));
  EXPECT_EQ(b().regions.open(kKey, memory, {}), Errc::invalid_argument);
  const Data before = memory;
  Data local(2000);
  const SendOptions options{.context = context(1)};
  const Atomic add{.operand = local.data(), .result = local.data()};
  const auto expect = [&](Status posted, Errc code) {
    ASSERT_OK(posted);
    EXPECT_EQ(texts_of(outcome(a(), 1).status), texts_of(code));
  };
  for (const auto& [address, code] : {std::pair{RemoteAddress{RegionKey{9}}, Errc::bad_key},
                                      {kStart + 56, Errc::out_of_bounds},
                                      {kStart + 4160, Errc::out_of_bounds},
                                      {kStart + (~0ULL - 7), Errc::out_of_bounds}}) {
    expect(a()->write(kB, address, local, options), code);
    expect(a()->read(kB, address, local, options), code);
    expect(a()->atomic(kB, address, add, options), code);
  }
  expect(a()->write(kB, {RegionKey{2}}, local, options), Errc::access_denied);
  expect(a()->read(kB, {RegionKey{3}}, local, options), Errc::access_denied);
  expect(a()->atomic(kB, {RegionKey{2}}, add, options), Errc::access_denied);
  expect(a()->atomic(kB, {RegionKey{3}}, add, options), Errc::access_denied);
  expect(a()->atomic(kB, kStart + 68, add, options), Errc::misaligned);
  EXPECT_EQ(memory, before);
  EXPECT_EQ(b().remote_reads + b().remote_writes, 0U);
}

TEST_F(RemoteMemory, ClosingARegionStopsRmaMidwayEvenIfItsKeyIsReused) {
  Data local(memory.size());
  for (const bool write : {true, false}) {
    ASSERT_OK(b().regions.open(kKey, memory, {}));
    ASSERT_OK(write ? a()->write(kB, kStart, local, {.context = context(1)})
                    : a()->read(kB, kStart, local, {.context = context(1)}));
    world().pull_record(kA, kB, 1000);
    while (world().deliver(kA, kB)) {
    }
    world().pull_record(kB, kA, 1000);
    b().regions.close(kKey);
    const Data before = memory;
    ASSERT_OK(b().regions.open(kKey, memory, {}));
    EXPECT_STATUS(outcome(a(), 1).status, bad_key, may_have_happened);
    EXPECT_EQ(memory, before);
    b().regions.close(kKey);
  }
}

TEST_F(RemoteMemory, AFetchingAtomicSeesNoOlderStateThanAReadBeforeIt) {
  std::uint64_t version = 0, read = 0, fetched = 0;
  ASSERT_OK(b().regions.open(kKey, bytes_of(version), {}));
  ASSERT_OK(a()->read(kB, kStart, bytes_of(read), {}));
  ASSERT_OK(a()->atomic(kB, kStart, {.op = AtomicOp::read, .result = &fetched}, {.context = context(1)}));
  world().drain(kA, kB);
  version = 1;
  ASSERT_OK(outcome(a(), 1).status);
  EXPECT_LE(read, fetched);
}

TEST_F(RemoteMemory, AReadIsNotCountedIfItsSessionFailsWithTheReplyInFlight) {
  ASSERT_OK(b().regions.open(kKey, memory, {}));
  Data got(1000);
  ASSERT_OK(a()->read(kB, kStart, got, {.context = context(1)}));
  world().drain(kA, kB);
  ASSERT_TRUE(world().pull_record(kB, kA, got.size()));
  world().cut(kA, kB);
  EXPECT_EQ(outcome(a(), 1).status, Errc::peer_unreachable);
  EXPECT_EQ(b().remote_reads, 0U);
}

TEST_F(RemoteMemory, FetchAddsBeyondTheWindowApplyOnceAndInOrder) {
  std::uint64_t counter = 0;
  const std::uint64_t one = 1;
  ASSERT_OK(b().regions.open(kKey, bytes_of(counter), {}));
  std::vector<std::uint64_t> fetched(3 * kRmaWindow), expected(fetched.size());
  for (std::uint64_t& result : fetched) ASSERT_OK(a()->atomic(kB, kStart, {.operand = &one, .result = &result}, {}));
  while (world().pull_record(kA, kB, 0)) {
  }
  EXPECT_EQ(world().wire_records, kRmaWindow);
  world().settle();
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(fetched, expected);
}

TEST_F(RemoteMemory, LongVectorsOfAtomicsSpanPieces) {
  std::vector<std::uint16_t> target(Limits::atomic_bytes / 2), operand(target.size(), 7), compare(target.size(), 5);
  std::iota(target.begin(), target.end(), 0);
  auto expected = target;
  const Bytes all = std::as_writable_bytes(std::span(target));
  ASSERT_OK(b().regions.open(kKey, std::vector{all.first(6), all.subspan(6)}, {}));
  std::vector results(40, operand);
  for (auto& result : results) {
    ASSERT_OK(a()->atomic(
        kB, kStart,
        {AtomicOp::compare_swap_ge, AtomicType::u16, target.size(), operand.data(), compare.data(), result.data()},
        {}));
  }
  world().settle();
  EXPECT_EQ(results.front(), expected);
  std::fill_n(expected.begin(), 6, 7);
  EXPECT_EQ(results.back(), expected);
  EXPECT_EQ(target, expected);
}

}  // namespace
}  // namespace sennit::messaging::test
