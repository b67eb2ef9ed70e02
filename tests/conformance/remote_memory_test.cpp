// Reads and writes (P3). Unless a test says otherwise, the target never calls the library while they run.
#include <algorithm>
#include <array>

#include "conformance/suite.hpp"

namespace sennit::test {
namespace {

TEST_P(Conformance, WritesAndReadsOfEverySizeNeedNoHelpFromTheTarget) {
  const Mapping target(4 << 20);  // The initiator looks for itself.
  run(
      [&](Rank& rank) {
        const RemoteAddress remote = rank.from(1, RemoteAddress{});
        for (const std::size_t size : awkward_sizes()) {
          const Buffer data = pattern(size, size);
          const std::byte after = target.bytes()[5 + size];
          const Completion written = rank.finish(rank.endpoint.write(rank.other(), remote + 5, data));
          EXPECT_EQ(written.operation, Operation::write);
          EXPECT_EQ(written.size, size);
          EXPECT_TRUE(std::ranges::equal(target.bytes().subspan(5, size), data)) << size;
          EXPECT_EQ(target.bytes()[5 + size], after);
          Buffer back(size);
          EXPECT_EQ(rank.finish(rank.endpoint.read(rank.other(), remote + 5, back)).operation, Operation::read);
          EXPECT_TRUE(back == data) << size;
        }
        rank.barrier();
      },
      [&](Rank& rank) {
        const MemoryRegion region(rank.domain, target.bytes());
        rank.from(1, region.remote());
        rank.barrier();
      });
}

TEST_P(Conformance, AWriteWithImmediateDataTellsTheTargetOnceItHasLanded) {
  const Buffer data = pattern(300'000, 1);
  run(
      [&](Rank& rank) {
        const RemoteAddress remote = rank.from(1, RemoteAddress{});
        rank.finish(rank.endpoint.write(rank.other(), remote, {}));
        rank.finish(rank.endpoint.write(rank.other(), remote, data, {.data = ~0ULL}));
      },
      [&](Rank& rank) {
        Buffer memory(data.size());
        const MemoryRegion region(rank.domain, memory);
        rank.from(1, region.remote());
        const Completion landed = rank.next().check();
        EXPECT_TRUE(memory == data);
        EXPECT_EQ(landed.operation, Operation::remote_write);
        EXPECT_EQ(landed.peer, rank.other());
        EXPECT_EQ(landed.size, data.size());
        EXPECT_TRUE(landed.has_data);
        EXPECT_EQ(landed.data, ~0ULL);
      });
}

TEST_P(Conformance, ARegionMayHavePiecesABaseAndAChosenKey) {
  constexpr RemoteAddress kStart{RegionKey{7}, 0x7000'0000'0000};
  const Buffer data = pattern(30'000, 2);
  run(
      [&](Rank& rank) {
        rank.barrier();
        const std::array gather{ConstBytes(data).first(17), ConstBytes(data).subspan(17)};
        rank.finish(rank.endpoint.write(rank.other(), kStart, gather));
        Buffer back(data.size());
        const std::array scatter{Bytes(back).first(20'001), Bytes(back).subspan(20'001)};
        rank.finish(rank.endpoint.read(rank.other(), kStart, scatter));
        EXPECT_TRUE(back == data);
        rank.barrier();
      },
      [&](Rank& rank) {
        Buffer first(10'000), second(20'000);
        const MemoryRegion region(rank.domain, std::array{Bytes(first), Bytes(second)},
                                  {.base = kStart.offset, .key = kStart.key});
        EXPECT_EQ(region.remote().offset, kStart.offset);
        rank.barrier();
        rank.barrier();
        rank.domain.progress();
        EXPECT_TRUE(std::ranges::equal(first, std::span(data).first(first.size())));
        EXPECT_TRUE(std::ranges::equal(second, std::span(data).last(second.size())));
      });
}

TEST_P(Conformance, AccessesToOnePeerTakeEffectInTheOrderPosted) {
  run(2, [](Rank& rank) {
    std::vector<std::uint64_t> memory(50'000);
    const MemoryRegion region(rank.domain, memory);
    const RemoteAddress last = rank.from(1, region.remote()) + (memory.size() - 1) * 8;
    if (rank.id == 0) {
      const std::vector<std::uint64_t> ones(memory.size(), 1);
      const std::uint64_t hundred = 100;
      std::uint64_t before_write = 0, after_write = 0, read = 0;
      rank.endpoint.write(rank.other(), {last.key, 0}, ones).check();
      rank.endpoint.fetch_add(rank.other(), last, 1, before_write).check();
      rank.endpoint.write(rank.other(), last, bytes_of(hundred)).check();
      rank.endpoint.fetch_add(rank.other(), last, 1, after_write).check();
      rank.endpoint.read(rank.other(), last, bytes_of(read)).check();
      rank.finish(5);
      EXPECT_EQ(before_write, 1U);
      EXPECT_EQ(after_write, 100U);
      EXPECT_EQ(read, 101U);
    }
    rank.barrier();
  });
}

TEST_P(Conformance, AFencedOperationWaitsForAllBeforeIt) {
  const Buffer old_data = pattern(500'000, 3), new_data = pattern(500'000, 4);
  run(
      [&](Rank& rank) {
        const RemoteAddress remote = rank.from(1, RemoteAddress{});
        Buffer read(old_data.size());
        rank.endpoint.read(rank.other(), remote, read).check();
        rank.endpoint.write(rank.other(), remote, new_data, {.fence = true}).check();
        rank.endpoint.send(rank.other(), 1, {}, {.fence = true}).check();
        rank.finish(3);
        EXPECT_TRUE(read == old_data);
      },
      [&](Rank& rank) {
        Buffer memory = old_data;
        const MemoryRegion region(rank.domain, memory);
        rank.from(1, region.remote());
        rank.finish(rank.endpoint.receive(rank.other(), 1, {}));
        EXPECT_TRUE(memory == new_data);
      });
}

TEST_P(Conformance, RemoteAccessesAreCountedAtTheTarget) {
  run(2, [](Rank& rank) {
    Counter reads(rank.domain), writes(rank.domain), into_region(rank.domain);
    std::uint64_t memory = 0, scratch = 0;
    const MemoryRegion region(rank.domain, bytes_of(memory), {.write_counter = &into_region});
    Endpoint counted(rank.domain);
    counted.enable(rank.peers, {.remote_reads = &reads, .remote_writes = &writes});
    const Peer target = rank.peers.insert(rank.from(1, counted.address()));
    const RemoteAddress remote = rank.from(1, region.remote());
    if (rank.id == 0) {
      rank.finish(rank.endpoint.write(target, remote, bytes_of(scratch)));
      rank.finish(rank.endpoint.atomic(target, remote, {.operand = &scratch}));
      rank.finish(rank.endpoint.fetch_add(target, remote, 1, scratch));
      rank.finish(rank.endpoint.read(target, remote, bytes_of(scratch)));
    } else {
      EXPECT_EQ(reads.wait(2, kPatience), Errc::ok);
      EXPECT_EQ(writes.value(), 2U);
      EXPECT_EQ(into_region.value(), 3U);
    }
    rank.barrier();
  });
}

TEST_P(Conformance, NoPeerTouchesARegionOnceItIsClosed) {
  constexpr std::size_t kSize = 1 << 20;
  run(
      [](Rank& rank) {
        const RemoteAddress remote = rank.from(1, RemoteAddress{});
        Buffer data = pattern(kSize, 5), back(kSize);
        for (Status status; status.ok();) {
          rank.endpoint.write(rank.other(), remote, data).check();
          rank.endpoint.read(rank.other(), remote, back).check();
          const Status first = rank.next().status, second = rank.next().status;
          status = first.ok() ? second : first;
          EXPECT_TRUE(status.ok() || status == Errc::bad_key) << name(status.code());
          EXPECT_TRUE(!status.ok() || back == data);
        }
        rank.barrier();
      },
      [](Rank& rank) {
        Buffer memory(kSize);
        Counter writes(rank.domain);
        std::optional<MemoryRegion> region(std::in_place, rank.domain, memory, RegionOptions{.write_counter = &writes});
        rank.from(1, region->remote());
        EXPECT_EQ(writes.wait(2, kPatience), Errc::ok);
        region.reset();
        std::ranges::fill(memory, std::byte{0});
        rank.barrier();
        EXPECT_TRUE(memory == Buffer(kSize));
      });
}

}  // namespace
}  // namespace sennit::test
