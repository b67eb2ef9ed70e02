// Accumulates and strided arrays over a transport that cuts payloads anywhere, and sessions that end at any moment.
#include "base/byte_order.hpp"
#include "fixture.hpp"
#include "messaging/rma/values_digest.hpp"
#include "support/arrays.hpp"

namespace sennit::messaging::test {
namespace {

using sennit::test::StridedArray;

constexpr RegionKey kImage{1}, kTally{2}, kDigest{3};

/// An array of so many words, whose dimensions have any order, direction and gap.
StridedArray any_array(Random& random, std::size_t words) {
  std::vector<Dimension> dimensions;
  std::ptrdiff_t stride = 4;
  for (std::size_t left = 1 + random.below(Limits::dimensions); left != 0; --left) {
    std::size_t count = left == 1 ? words : 1 + random.below(words);
    while (words % count != 0) --count;
    words /= count;
    stride += random.chance(0.5) ? 0 : static_cast<std::ptrdiff_t>(4 * random.below(3));
    dimensions.insert(random.chance(0.8) ? dimensions.begin() : dimensions.end(),
                      {count, random.chance(0.8) ? stride : -stride});
    stride *= static_cast<std::ptrdiff_t>(count);
  }
  return {4, dimensions, random.next()};
}

std::size_t any_count(Random& random) { return 12 * (1 + random.below(random.chance(0.9) ? 20 : 2000)); }

TEST(StridesFuzz, EveryOperationMovesJustTheElements) {
  for (std::uint64_t seed = 0; seed < fuzz_runs() && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Random random(seed);
    World world(3, {.eager_bytes = 200}, seed);
    const std::size_t words = any_count(random);
    StridedArray sent = any_array(random, words), received = any_array(random, words),
                 remote = any_array(random, words);
    StridedArray written = any_array(random, words), read = any_array(random, words);
    const Data after_receive = received.memory_with(sent.packed());
    const Data after_write = remote.memory_with(written.packed()), after_read = read.memory_with(written.packed());
    ASSERT_OK(world[kA].regions.open(kImage, remote.memory, {}));
    const RemoteAddress place{kImage, remote.first_at};
    ASSERT_OK(world[kB]->send(kA, 1, sent.view<ConstIoVec>(), {}));
    ASSERT_OK(world[kC]->write(kA, place, written.view<ConstIoVec>(), {.remote_strides = &remote.strides}));
    ASSERT_OK(world[kC]->read(kA, place, read.view(), {.remote_strides = &remote.strides}));
    for (std::uint64_t steps = random.below(100); steps != 0; --steps) world.step();
    ASSERT_OK(world[kA]->receive(kB, 1, received.view(), {}));
    for (std::uint64_t steps = random.below(1000); steps != 0; --steps) world.step();
    world.settle();
    EXPECT_TRUE(received.memory == after_receive && remote.memory == after_write && read.memory == after_read);
    for (const PeerIndex node : {kA, kB, kC}) EXPECT_TRUE(world[node]->settled());
  }
}

TEST(AccumulatesFuzz, ATallyAlwaysSaysWhatIsDoneAndRepeatsFinishIt) {
  std::uint64_t cut_in_the_middle = 0;
  for (std::uint64_t seed = 0; seed < fuzz_runs() && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Random random(seed);
    World world(3, {}, seed);
    const std::size_t words = any_count(random);
    StridedArray shot = any_array(random, words), image = any_array(random, words);
    const StridedArray before = image;
    Data sums = image.packed();
    const Data addends = shot.packed();
    for (std::size_t at = 0; at < sums.size(); at += 4)
      store(&sums[at], load<std::uint32_t>(&sums[at]) + load<std::uint32_t>(&addends[at]));
    std::uint64_t tally = 0, digest = 0;
    ASSERT_OK(world[kA].regions.open(kDigest, bytes_of(digest), {}));
    ASSERT_OK(world[kA].regions.open(kImage, image.memory, {}));
    ASSERT_OK(world[kA].regions.open(kTally, bytes_of(tally), {}));
    const Accumulation how{.type = AtomicType::u32, .once = RemoteAddress{kTally}, .digest = RemoteAddress{kDigest}};
    const std::uint64_t own_digest = digest_of(shot.view<ConstIoVec>(), how);
    ASSERT_EQ(own_digest, digest_of(addends, how));
    for (int attempt = 0; attempt <= 6; ++attempt) {
      for (const PeerIndex sender : {kB, kC}) {
        ASSERT_OK(world[sender]->accumulate(kA, {kImage, image.first_at}, shot.view<ConstIoVec>(), how,
                                            {.remote_strides = &image.strides}, own_digest));
      }
      for (std::uint64_t steps = random.below(200); steps != 0; --steps) world.step();
      if (attempt == 6) world.settle();
      for (const PeerIndex sender : {kB, kC}) world.cut(sender, kA);
      cut_in_the_middle += tally != 0 && tally != words;
      ASSERT_LE(tally, words);
      EXPECT_TRUE(image.memory == before.memory_with(ConstBytes(sums).first(4 * tally)));
    }
    world.settle();
    EXPECT_EQ(tally, words);
  }
  EXPECT_GT(cut_in_the_middle, 0U);
}

using StridedSends = Fixture;

TEST_F(StridedSends, NeverLendPackedBytesForASingleCopy) {
  StridedArray sent(4, {{50'000, 8}}, 1);
  ASSERT_OK(a()->send(kB, 1, sent.view<ConstIoVec>(), {}));
  Data header(kMaxRecordHeader);
  OutRecord record{.header = header.data(), .single_copy_room = 1 << 20};
  ASSERT_TRUE(a()->next_record(kB, 1000, record));
  EXPECT_TRUE(record.changing);
  EXPECT_EQ(record.payload.size(), 1000U);
}

using Accumulates = Fixture;

TEST_F(Accumulates, StopWhenTheTallyClosesOrIsSetBack) {
  for (const bool closes : {false, true}) {
    std::vector<std::uint32_t> image(1000), ones(1000, 1);
    std::uint64_t tally = 0;
    ASSERT_OK(a().regions.open(kImage, image, {}));
    ASSERT_OK(a().regions.open(kTally, bytes_of(tally), {}));
    ASSERT_OK(b()->accumulate(kA, {kImage}, ones,
                              {.type = AtomicType::u32, .once = RemoteAddress{kTally}, .values_may_differ = true},
                              {.context = context(1)}));
    for (int step = 0; step < 10; ++step) world().pull_record(kB, kA, 100), world().deliver(kB, kA);
    const std::uint64_t done = tally;
    closes ? a().regions.close(kTally) : void(tally = 0);
    const Status status = outcome(b(), 1).status;
    EXPECT_EQ(texts_of(status),
              texts_of({closes ? Errc::bad_key : Errc::invalid_argument, Outcome::may_have_happened}));
    EXPECT_EQ(std::ranges::count(image, 1), done);
    for (const RegionKey key : {kImage, kTally}) a().regions.close(key);
  }
}

// Both begin while the tally is 0. The first stalls part way, and the second catches up with it.
TEST_F(Accumulates, ThatRaceWithOtherValuesDoNotMix) {
  World world(3, {}, 1);
  std::vector<std::uint32_t> image(1000);
  const std::vector<std::uint32_t> ones(1000, 1), twos(1000, 2);
  std::array<std::uint64_t, 2> words{};
  ASSERT_OK(world[kA].regions.open(kImage, image, {}));
  ASSERT_OK(world[kA].regions.open(kTally, words, {}));
  const Accumulation how{.type = AtomicType::u32, .once = RemoteAddress{kTally}, .digest = RemoteAddress{kTally, 8}};
  const auto move = [&](PeerIndex from, int records) {
    for (int step = 0; step < records; ++step) world.pull_record(from, kA, 100), world.deliver(from, kA);
  };
  ASSERT_OK(world[kB]->accumulate(kA, {kImage}, ones, how, {}, digest_of(ones, how)));
  ASSERT_OK(world[kC]->accumulate(kA, {kImage}, twos, how, {}, digest_of(twos, how)));
  move(kC, 1);
  move(kB, 10);
  const std::uint64_t done = words[0];
  ASSERT_NE(done, 0U);
  move(kC, 30);
  EXPECT_EQ(words[0], done);
  world.settle();
  EXPECT_EQ(image, ones);
}

// Checkpoints hold digests. This is CRC-64/XZ of the bytes 0, 1 and "123456789".
TEST(AccumulatesDigest, IsTheSameInEveryRelease) {
  const Accumulation how{.type = AtomicType::u8, .once = RemoteAddress{}, .digest = RemoteAddress{}};
  EXPECT_EQ(digest_of({"123456789", 9}, how), 0x95e40f8cfe4403b7U);
}

TEST_F(Accumulates, CrossThePiecesOfARegionAndOfTheirBuffer) {
  std::vector<double> low(30, 1), high(70, 1), values(100, 0.5);
  ASSERT_OK(a().regions.open(
      kImage, std::array{Bytes(std::as_writable_bytes(std::span(low))), Bytes(std::as_writable_bytes(std::span(high)))},
      {}));
  const ConstBytes bytes = std::as_bytes(std::span(values));
  ASSERT_OK(b()->accumulate(kA, {kImage}, std::array{bytes.first(403), bytes.subspan(403)}, {.type = AtomicType::f64},
                            {.context = context(1)}));
  ASSERT_OK(outcome(b(), 1).status);
  EXPECT_EQ(std::ranges::count(low, 1.5) + std::ranges::count(high, 1.5), 100);
}

TEST_F(Accumulates, FailWithoutTouchingAStridedBufferThatAnExitHasTaken) {
  std::vector<std::uint32_t> image(1000);
  auto values = std::make_unique<std::vector<std::uint32_t>>(2000, 1);
  ASSERT_OK(a().regions.open(kImage, image, {}));
  ASSERT_OK(b()->accumulate(kA, {kImage}, strided(values->data(), {{1000, 2}}), {.type = AtomicType::u32},
                            {.context = context(1)}));
  for (int record = 0; record < 2; ++record) ASSERT_TRUE(world().pull_record(kB, kA, 402));
  b()->disown({});
  values.reset();
  EXPECT_STATUS(outcome(b(), 1).status, canceled, may_have_happened);
  EXPECT_EQ(std::ranges::count(image, 1), 100);
}

}  // namespace
}  // namespace sennit::messaging::test
