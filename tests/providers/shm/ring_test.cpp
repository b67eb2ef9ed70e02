#include "providers/shm/ring.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <memory>

#include "base/byte_order.hpp"
#include "base/random.hpp"

namespace sennit::shm {
namespace {

class Ring : public testing::Test {
 protected:
  std::unique_ptr<SessionMemory> memory = std::make_unique<SessionMemory>();
  FrameDraft draft;
  RingWriter writer{memory->sides[0], memory->sides[1]};
  RingReader reader{memory->sides[0], memory->sides[1]};
};

// Every body is made of the very words that the reader will look for on the next lap.
TEST_F(Ring, StalePayloadIsNeverMistakenForAFrameHeader) {
  Random random(1);
  std::deque<std::pair<std::size_t, std::uint32_t>> unread;
  while (writer.position() < 70000 * kRingBytes) {
    if (random.chance(0.5) && writer.has_room()) {
      const std::size_t size = 4 * (1 + random.below(random.chance(0.5) ? 40 : kMaxFrameBody / 4));
      const auto bait = static_cast<std::uint32_t>((writer.position() / kRingBytes + 1) << 16 | 8);
      for (std::size_t at = kCacheLine - kFrameWordBytes; at < size; at += kCacheLine) store(draft.body() + at, bait);
      store(draft.body(), bait);
      writer.publish(draft, size);
      unread.emplace_back(size, bait);
    } else if (unread.empty()) {
      ASSERT_EQ(reader.next_size(), 0U);
    } else {
      ASSERT_EQ(reader.next_size(), unread.front().first);
      ASSERT_EQ(load<std::uint32_t>(reader.body()), unread.front().second);
      reader.consume(unread.front().first);
      unread.pop_front();
    }
  }
}

}  // namespace
}  // namespace sennit::shm
