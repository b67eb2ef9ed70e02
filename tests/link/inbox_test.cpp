#include <gtest/gtest.h>

#include <thread>

#include "base/byte_order.hpp"
#include "sim/world/host_memory.hpp"

namespace sennit::link {
namespace {

using namespace std::chrono_literals;
using Numbers = std::vector<std::uint32_t>;

class InboxTest : public testing::Test {
 protected:
  InboxTest() { reader.open(); }

  void fill(Inbox::Room room, std::uint32_t number, Time at = {}) {
    std::byte* to = inbox.stamp(room, {.at = at});
    std::fill_n(to, room.bytes, static_cast<std::byte>(number));
    store(to, number);
  }
  bool post(std::uint32_t number, std::size_t bytes = 100, Time at = {}) {
    const auto room = inbox.reserve(bytes);
    if (room) fill(*room, number, at);
    return room && inbox.publish(*room);
  }
  Numbers take(Time latest = kNever) {
    Numbers numbers;
    reader.take(10'000, space, latest, [&](const Inbox::Postmark&, Bytes bytes) {
      numbers.push_back(load<std::uint32_t>(bytes.data()));
      EXPECT_EQ(bytes.back(), bytes.front());
    });
    return numbers;
  }

  sim::HostMemory memory;
  Inboxes& inboxes = *Inboxes::in(memory.open_inboxes(0));
  Inbox& inbox = inboxes[Inboxes::kSlots - 1];
  Inbox::Reader reader{inbox};
  std::vector<std::byte> space = std::vector<std::byte>(1 << 20);
};

TEST_F(InboxTest, LettersOfEverySizeComeInOrderWhileTheRingsGoRound) {
  for (std::uint32_t number = 0; number < 20'000; number += 2) {
    ASSERT_TRUE(post(number, 24 + number * 7 % (Inbox::kMostLetterBytes - 23)) && post(number + 1));
    ASSERT_EQ(take(), (Numbers{number, number + 1}));
  }
}

TEST_F(InboxTest, AFullInboxRefusesLettersAndLosesNone) {
  for (const std::size_t bytes : {24, 1000, 16'000}) {
    Numbers posted;
    for (std::uint32_t number = 0; post(number, bytes); ++number) posted.push_back(number);
    EXPECT_GT(posted.size() * std::max<std::size_t>(bytes, 128), 150'000U);
    EXPECT_EQ(take(), posted);
  }
}

TEST_F(InboxTest, AWriterThatIsPausedHoldsUpNobody) {
  const Inbox::Room room = inbox.reserve(100).value_or(Inbox::Room{});
  ASSERT_TRUE(post(1));
  EXPECT_EQ(take(), Numbers{1});
  fill(room, 2);
  ASSERT_TRUE(inbox.publish(room));
  EXPECT_EQ(take(), Numbers{2});
}

TEST_F(InboxTest, TheRoomOfWritersThatWereKilledComesBack) {
  for (std::uint32_t number = 0; number < 1000; ++number) {
    ASSERT_TRUE(inbox.reserve(10'000) && post(number));
    ASSERT_EQ(take(), Numbers{number});
  }
}

TEST_F(InboxTest, AReaderSleepsOnlyWithoutLettersAndIsThenGivenNone) {
  ASSERT_TRUE(post(1));
  EXPECT_FALSE(reader.shut());
  EXPECT_EQ(take(), Numbers{1});
  ASSERT_TRUE(reader.shut());
  for (int tries = 0; tries < 5000; ++tries) ASSERT_FALSE(post(2));
  inbox.report_delay(3ms);
  inbox.report_delay(1ms);
  EXPECT_EQ(reader.open(), 3ms);
  ASSERT_TRUE(post(3));
  EXPECT_EQ(take(), Numbers{3});
}

TEST_F(InboxTest, ASuccessorOpensTheInboxOfAReaderThatDiedAsleep) {
  ASSERT_TRUE(post(1) && take().size() == 1 && reader.shut());
  reader = Inbox::Reader(inbox);
  reader.open();
  ASSERT_TRUE(post(2));
  EXPECT_EQ(take(), Numbers{2});
}

TEST_F(InboxTest, ALetterWaitsForWhatCameBeforeIt) {
  ASSERT_TRUE(post(1, 100, Time(1s)) && post(2, 100, Time(3s)));
  EXPECT_EQ(take(Time(2s)), Numbers{1});
  EXPECT_EQ(take(), Numbers{2});
}

TEST_F(InboxTest, EveryLetterThatIsAcceptedComesOnceWhileTheReaderKeepsFallingAsleep) {
  // All of them together fit the ring, so that no writer can be paused for a whole lap.
  constexpr std::uint32_t kWriters = 3, kEach = 500;
  std::array<Numbers, kWriters> accepted, taken;
  std::atomic<std::uint32_t> finished = 0;
  std::vector<std::jthread> writers;
  writers.reserve(kWriters);
  for (std::uint32_t writer = 0; writer < kWriters; ++writer) {
    writers.emplace_back([&, writer] {
      for (std::uint32_t number = writer; number < kWriters * kEach; number += kWriters) {
        if (post(number, 40)) accepted[writer].push_back(number);
      }
      ++finished;
    });
  }
  for (bool is_last = false; !is_last;) {
    is_last = finished == kWriters;
    for (const std::uint32_t number : take()) taken[number % kWriters].push_back(number);
    if (reader.shut()) reader.open();
  }
  EXPECT_EQ(taken, accepted);
}

TEST_F(InboxTest, ASlotGoesToItsPortsSuccessorOrToANewcomerOnceItsOwnerIsGone) {
  std::vector<std::uint16_t> live;
  for (std::uint16_t port = 1; port <= Inboxes::kSlots; ++port) {
    ASSERT_EQ(inboxes.claim({port, 1}, live), port - 1);
    live.push_back(port);
  }
  EXPECT_EQ(inboxes.claim({1000, 1}, live), std::nullopt);
  EXPECT_EQ(inboxes.claim({7, 2}, live), 6);
  inboxes.release(6, {7, 1});
  EXPECT_EQ(inboxes.owner_of(6), (Inboxes::Owner{7, 2}));
  std::erase(live, 20);
  EXPECT_EQ(inboxes.claim({1000, 1}, live), 19);
}

}  // namespace
}  // namespace sennit::link
