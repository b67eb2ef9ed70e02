#include "providers/shm/ring.hpp"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <deque>
#include <vector>

#include "base/byte_order.hpp"
#include "base/random.hpp"
#include "providers/shm/segment.hpp"

namespace sennit::shm {
namespace {

class Ring : public testing::Test {
 protected:
  std::size_t next_size() {
    while (reader.next_size() == kChangeOfRing) reader.change_ring();
    return reader.next_size();
  }
  std::size_t allocated_bytes() const {
    struct stat status{};
    EXPECT_EQ(fstat(file.get(), &status), 0);
    return static_cast<std::size_t>(status.st_blocks) * 512;
  }

  FileDescriptor file;
  Segment segment = Segment::create(sizeof(SessionMemory), Access::read_write, file);
  SessionMemory* memory = segment.as<SessionMemory>();
  FrameDraft draft;
  bool thrifty = false;
  RingWriter writer{*memory, 0, 1, thrifty};
  RingReader reader{*memory, 0, 1};
  RingReader::Unwrapped spare{};
};

// Every body is made of the very words that the reader will look for on the next lap.
TEST_F(Ring, StalePayloadIsNeverMistakenForAFrameHeader) {
  writer.publish(draft, kMaxFrameBody);
  reader.consume(next_size());
  Random random(1);
  std::deque<std::pair<std::size_t, std::uint32_t>> unread;
  while (writer.position() < 70000 * kLargeRingBytes) {
    if (random.chance(0.5) && writer.has_room()) {
      const std::size_t size = 4 * (1 + random.below(random.chance(0.5) ? 40 : kMaxFrameBody / 4));
      const auto bait = static_cast<std::uint32_t>(((writer.position() - kCacheLine) / kLargeRingBytes + 1) << 16 | 8);
      for (std::size_t at = kCacheLine - kFrameWordBytes; at < size; at += kCacheLine) store(draft.body() + at, bait);
      store(draft.body(), bait);
      writer.publish(draft, size);
      unread.emplace_back(size, bait);
    } else if (unread.empty()) {
      ASSERT_EQ(reader.next_size(), 0U);
    } else {
      ASSERT_EQ(reader.next_size(), unread.front().first);
      ASSERT_EQ(load<std::uint32_t>(reader.body(unread.front().first, spare).data()), unread.front().second);
      reader.consume(unread.front().first);
      unread.pop_front();
    }
  }
}

// The small ring's count of laps wraps too.
TEST_F(Ring, FramesStayWholeAndInOrderThroughChangesOfRing) {
  thrifty = true;
  Random random(2);
  std::deque<std::vector<std::byte>> unread;
  RingCursor model(*memory, 0);  // Follows the writer, to know which words would pass for a frame's on the next lap.
  std::size_t changes = 0, small_bytes = 0;
  const auto follow_change = [&] {
    if (model.announced_by(model.word()) != kChangeOfRing) return;
    model.change_ring();
    ++changes;
  };
  while (small_bytes < 70000 * kSmallRingBytes) {
    if (random.chance(0.02)) {
      writer.shrink();
      follow_change();
    } else if (random.chance(0.35) && writer.has_room()) {
      const std::size_t size = 1 + random.below(random.chance(0.99) ? 600 : kMaxFrameBody);
      std::memset(draft.body(), static_cast<int>(random.next()), size);
      const std::uint32_t bait = model.word_for(8) + (1 << 16);
      for (std::size_t at = kCacheLine - kFrameWordBytes; at < size; at += kCacheLine) store(draft.body() + at, bait);
      writer.publish(draft, size);
      unread.emplace_back(draft.body(), draft.body() + size);
      follow_change();
      if (model.in_small_ring()) small_bytes += frame_bytes(size);
      model.pass(size);
    } else if (unread.empty()) {
      ASSERT_EQ(next_size(), 0U);
    } else {
      ASSERT_EQ(next_size(), unread.front().size());
      ASSERT_TRUE(std::ranges::equal(reader.body(next_size(), spare), unread.front()));
      reader.consume(unread.front().size());
      unread.pop_front();
    }
  }
  EXPECT_GT(changes, 1000U);
}

// A payload is released once the reader is past the position that the writer noted before it published the frame.
TEST_F(Ring, AFrameThatMovesToTheLargeRingIsNotPassedBeforeItIsRead) {
  const std::uint64_t noted = writer.position();
  writer.publish(draft, kMaxFrameBody);
  ASSERT_EQ(next_size(), kMaxFrameBody);
  EXPECT_EQ(memory->sides[1].consumed, noted);
}

TEST_F(Ring, TheLargeRingIsFreedOnlyOnceItsReaderHasLeftIt) {
  if (getpagesize() != sizeof(SessionMemory::sides)) GTEST_SKIP() << "a ring fills no whole page";
  writer.publish(draft, kMaxFrameBody);
  const std::size_t in_use = allocated_bytes();
  for (int i = 0; i < 3; ++i) writer.shrink();
  ASSERT_EQ(next_size(), kMaxFrameBody);
  reader.consume(kMaxFrameBody);
  for (int i = 0; i < 3; ++i) writer.shrink();
  EXPECT_EQ(allocated_bytes(), in_use);
  EXPECT_FALSE(writer.records_unread());
  ASSERT_EQ(next_size(), 0U);
  writer.shrink();
  EXPECT_EQ(allocated_bytes(), sizeof(SessionMemory::sides));
}

TEST_F(Ring, AFrameThatTheSmallRingCannotHoldIsMalformed) {
  EXPECT_TRUE(reader.body(kSmallRingBytes, spare).empty());
  EXPECT_TRUE(reader.body(kMaxFrameBody + 1, spare).empty());
}

}  // namespace
}  // namespace sennit::shm
