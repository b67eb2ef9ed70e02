// Strided arrays on either side of every operation. Whole memories are compared, so a touched gap shows.
#include "conformance/suite.hpp"
#include "support/arrays.hpp"

namespace sennit::test {
namespace {

struct Shape {
  std::size_t element_bytes;
  std::vector<Dimension> dimensions;

  StridedArray array(std::uint64_t seed) const { return {element_bytes, dimensions, seed}; }
};

/// Pairs of one size: inline, eager and rendezvous, with short and long runs on either side.
const std::vector<std::pair<Shape, Shape>> kPairs{
    {{4, {{6, 12}}}, {8, {{3, -16}}}},
    {{4, {{0, 12}}}, {0, {}}},
    {{4, {{30, 400}, {25, 8}}}, {12, {{250, 20}}}},
    {{4, {{3, 90'000}, {5, -17'000}, {7, 2400}, {60, 36}}}, {25'200, {}}},
    {{5000, {{90, 5004}}}, {4, {{375, 1300}, {300, 4}}}},
    {{100, {{6000, 104}}}, {60'000, {{10, -60'008}}}},
};

template <class Use>
void for_each_pair(Use use) {
  for (const auto& [one, other] : kPairs) {
    SCOPED_TRACE(one.element_bytes);
    use(one, other);
    use(other, one);
  }
}

TEST_P(Conformance, StridedMessagesArriveWhetherOrNotTheyAreExpected) {
  run(2, [](Rank& rank) {
    for_each_pair([&](const Shape& sent, const Shape& received) {
      for (const bool is_expected : {true, false}) {
        StridedArray from = sent.array(1), to = received.array(2);
        const Buffer expected = to.memory_with(from.packed());
        if (rank.id == 1 && is_expected) rank.endpoint.receive(Peer(0), 1, to.view()).check();
        rank.barrier();
        if (rank.id == 0) {
          rank.finish(rank.endpoint.send(Peer(1), 1, from.view<ConstIoVec>()));
          continue;
        }
        if (!is_expected) rank.await_message(Peer(0), 1);
        if (!is_expected) rank.endpoint.receive(Peer(0), 1, to.view()).check();
        EXPECT_EQ(rank.finish(1)[0].size, from.places.size());
        EXPECT_TRUE(to.memory == expected);
      }
    });
  });
}

TEST_P(Conformance, StridedCopiesAreTakenAtOnceAndAShortReceiveTakesWhatFits) {
  const Shape sent{4, {{3000, 8}}};
  run(
      [&](Rank& rank) {
        for (const SendOptions& options : {SendOptions{.copy = true}, SendOptions{.buffered = true}}) {
          StridedArray from = sent.array(1);
          rank.endpoint.send(Peer(1), 1, from.view<ConstIoVec>(), options).check();
        }
        rank.endpoint.inject(Peer(1), 1, sent.array(1).view<ConstIoVec>()).check();
        rank.finish(2);
        StridedArray large(4, {{50'000, 8}}, 1);
        EXPECT_EQ(rank.endpoint.inject(Peer(1), 1, large.view<ConstIoVec>()), Errc::too_large);
        EXPECT_EQ(rank.outcome(rank.endpoint.send(Peer(1), 1, large.view<ConstIoVec>())), Errc::truncated);
      },
      [&](Rank& rank) {
        for (int i = 0; i < 4; ++i) {
          StridedArray to(6, {{5000, 7}}, 2);
          const Buffer message = i < 3 ? sent.array(1).packed() : StridedArray(4, {{50'000, 8}}, 1).packed();
          const Buffer expected = to.memory_with(ConstBytes(message).first(i < 3 ? message.size() : 30'000));
          EXPECT_EQ(rank.outcome(rank.endpoint.receive(Peer(0), 1, to.view())), i < 3 ? Errc::ok : Errc::truncated);
          EXPECT_TRUE(to.memory == expected) << i;
        }
      });
}

TEST_P(Conformance, StridedReadsWritesAndAccumulatesTouchOnlyTheirElements) {
  run(2, [](Rank& rank) {
    for_each_pair([&](const Shape& near, const Shape& far) {
      StridedArray local = near.array(1), target = far.array(2), read = near.array(3);
      const Buffer before = target.memory;
      const Buffer written = target.memory_with(local.packed()), seen = read.memory_with(target.packed());
      const MemoryRegion region(rank.domain, target.memory);
      const RemoteAddress remote = rank.from(1, region.remote()) + target.first_at;
      const SendOptions options{.remote_strides = &target.strides};
      if (rank.id == 0) {
        rank.finish(rank.endpoint.read(Peer(1), remote, read.view(), options));
        EXPECT_TRUE(read.memory == seen);
        rank.finish(rank.endpoint.write(Peer(1), remote, local.view<ConstIoVec>(), options));
      }
      rank.barrier();
      EXPECT_TRUE(target.memory == (rank.id == 1 ? written : before));
      const Buffer cleared = target.memory_with(Buffer(target.places.size()));
      rank.barrier();
      const Accumulation how{AtomicOp::bit_xor, AtomicType::u32};
      if (rank.id == 0) rank.finish(rank.endpoint.accumulate(Peer(1), remote, local.view<ConstIoVec>(), how, options));
      rank.barrier();
      EXPECT_TRUE(target.memory == (rank.id == 1 ? cleared : before));
    });
  });
}

TEST_P(Conformance, StridedAccessesThatCannotBeAreRefused) {
  run(1, [](Rank& rank) {
    const auto self = Peer(0);
    std::array<std::uint32_t, 16> memory{}, values{1, 2, 3, 4};
    const std::array halves{Bytes(bytes_of(memory)).first(32), Bytes(bytes_of(memory)).last(32)};
    const MemoryRegion whole(rank.domain, memory), in_pieces(rank.domain, halves);
    const IoVec four(values.data(), 16);
    const auto expect = [&](RemoteAddress remote, const Strides& strides, Errc code) {
      const SendOptions options{.remote_strides = &strides};
      EXPECT_EQ(rank.outcome(rank.endpoint.read(self, remote, four, options)), code);
      EXPECT_EQ(rank.outcome(rank.endpoint.write(self, remote, {values.data(), 16}, options)), code);
    };
    expect(whole.remote() + 4, strides_of<std::uint32_t>({{4, 5}}), Errc::out_of_bounds);
    expect(whole.remote() + 20, strides_of<std::uint32_t>({{4, -2}}), Errc::out_of_bounds);
    expect(whole.remote(), strides_of<std::uint32_t>({{3, 2}}), Errc::invalid_argument);
    expect(in_pieces.remote(), strides_of<std::uint32_t>({{4, 2}}), Errc::unsupported);
    const Strides odd(4, std::array{Dimension{4, 6}});
    const Accumulation sum{.type = AtomicType::u32};
    EXPECT_EQ(rank.outcome(
                  rank.endpoint.accumulate(self, whole.remote(), {values.data(), 16}, sum, {.remote_strides = &odd})),
              Errc::misaligned);
    EXPECT_EQ(rank.endpoint.atomic(self, whole.remote(), {.operand = &values}, {.remote_strides = &odd}),
              Errc::invalid_argument);
    const Strided<std::uint32_t> face = strided(memory.data(), {{4, 2}});
    EXPECT_EQ(rank.endpoint.receive(self, 0, face, {.untagged = true, .multi_min_free = 4}), Errc::invalid_argument);
    EXPECT_THROW((void)MemoryRegion(rank.domain, face), Error);
    EXPECT_THROW(strides_of<float>({{2, 243}, {2, 81}, {2, 27}, {2, 9}, {2, 3}}), Error);
    EXPECT_THROW(strides_of<float>({{3, PTRDIFF_MAX / 2}}), Error);
    EXPECT_THROW(strides_of<float>({{SIZE_MAX, 0}}), Error);
    EXPECT_EQ(std::ranges::count(memory, 0), 16);
  });
}

}  // namespace
}  // namespace sennit::test
