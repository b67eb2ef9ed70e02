// What is pending when an exit takes the program's memory away. That memory is unmapped here, so to touch it is a
// crash.
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>

#include "security/tap.hpp"
#include "support/node.hpp"

namespace sennit::test {
namespace {

constexpr Tag kSendTag = 1, kInjectTag = 2;
constexpr std::size_t kSmallBytes = 1000, kLargeBytes = 4 << 20;

/// One endpoint exits and the other stays. Over the network, what either sends can be lost.
class Disowning : public testing::TestWithParam<const char*> {
 protected:
  Disowning() {
    std::ranges::fill(memory_, std::byte{7});
    Request greeting = staying_.endpoint.async_receive(to_exiting_, 0, Bytes());
    exiting_.finish(exiting_.endpoint.send(to_staying_, 0, ConstBytes()));
  }
  ~Disowning() override {
    exiting_.endpoint.abort();
    staying_.endpoint.abort();
    munmap(memory_.data(), memory_.size());
  }

  static std::function<void(Fabric&)> cut_by(const std::atomic<bool>& cut) {
    return Tap::with([&cut](Bytes packet) { packet.back() ^= std::byte{cut.load()}; });
  }
  bool can_lose() const { return GetParam() == std::string_view("tap"); }

  void inject_last_words() { exiting_.endpoint.inject(to_staying_, kInjectTag, bytes_of(kLargeBytes)).check(); }
  void exit() {
    exiting_.endpoint.disown_buffers();
    ASSERT_EQ(mprotect(memory_.data(), memory_.size(), PROT_NONE), 0);
    exiting_is_cut_ = staying_is_cut_ = false;
  }
  Status receive(Tag tag) { return staying_.endpoint.async_receive(to_exiting_, tag, got_).wait(kPatience).status; }

  const Settings settings_ = private_settings(GetParam());
  std::atomic<bool> exiting_is_cut_ = false, staying_is_cut_ = false;
  const Bytes memory_{
      static_cast<std::byte*>(mmap(nullptr, kLargeBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
      kLargeBytes};
  std::vector<std::byte> got_ = std::vector<std::byte>(kLargeBytes);
  Node exiting_{settings_, {}, cut_by(exiting_is_cut_)}, staying_{settings_, {}, cut_by(staying_is_cut_)};
  const Peer to_staying_ = exiting_.peers.insert(staying_.endpoint.address()),
             to_exiting_ = staying_.peers.insert(exiting_.endpoint.address());
};

TEST_P(Disowning, ASendThatHasLeftCostsNoInject) {
  exiting_.endpoint.send(to_staying_, kSendTag, memory_.first(kSmallBytes)).check();
  inject_last_words();
  staying_.await_message(to_exiting_, kInjectTag);
  exit();
  EXPECT_EQ(receive(kInjectTag), Errc::ok);
  EXPECT_EQ(receive(kSendTag), Errc::ok);
  EXPECT_EQ(got_[kSmallBytes - 1], std::byte{7});
}

TEST_P(Disowning, ASendThatIsAskedForMoreFails) {
  exiting_.endpoint.send(to_staying_, kSendTag, memory_).check();
  inject_last_words();
  staying_.await_message(to_exiting_, kInjectTag);
  exit();
  EXPECT_EQ(receive(kSendTag), Errc::peer_closed);
  EXPECT_EQ(receive(kInjectTag), Errc::ok);
}

// A receiver that gets the message has the right bytes, and no later message takes its place.
TEST_P(Disowning, SendsThatHaveNotLeftCostNoInject) {
  const auto newcomer = std::make_unique<Node>(settings_, EndpointOptions{}, cut_by(staying_is_cut_));
  const Peer to = exiting_.peers.insert(newcomer->endpoint.address());
  const Peer from = newcomer->peers.insert(exiting_.endpoint.address());
  const std::array<std::size_t, 5> sizes{kLargeBytes, 1, 40, kSmallBytes, 200'000};
  for (const std::size_t size : sizes) exiting_.endpoint.send(to, kSendTag, memory_.first(size)).check();
  exiting_.endpoint.inject(to, kSendTag, bytes_of(kLargeBytes)).check();
  exit();
  const auto receive_next = [&] { return newcomer->endpoint.async_receive(from, kSendTag, got_).wait(kPatience); };
  for (const std::size_t size : sizes) {
    got_[size - 1] = {};
    const Status status = receive_next().status;
    EXPECT_TRUE(status.ok() ? got_[size - 1] == std::byte{7} : status == Errc::peer_closed) << size;
  }
  const Completion last = receive_next();
  EXPECT_EQ(last.status, Errc::ok);
  EXPECT_EQ(last.size, sizeof kLargeBytes);
}

TEST_P(Disowning, ASendThatWasLostIsNotSentAgain) {
  if (!can_lose()) return;
  Request request = staying_.endpoint.async_receive(to_exiting_, kSendTag, got_);
  exiting_is_cut_ = true;
  exiting_.endpoint.send(to_staying_, kSendTag, memory_.first(kSmallBytes)).check();
  inject_last_words();
  exit();
  EXPECT_TRUE(is_peer_failure(request.wait(kPatience).status.code()));
  EXPECT_EQ(receive(kInjectTag), Errc::ok);
}

TEST_P(Disowning, AnUnfinishedWriteCostsNoInjectAndSetsNoLaterFlag) {
  std::vector<std::byte> table(kLargeBytes, std::byte{1});
  std::uint64_t flag = 0;
  const MemoryRegion data(staying_.domain, table), flags(staying_.domain, bytes_of(flag));
  exiting_is_cut_ = true;
  exiting_.endpoint.write(to_staying_, data.remote(), memory_).check();
  exiting_.endpoint.write(to_staying_, flags.remote(), bytes_of(kLargeBytes), {.copy = true}).check();
  inject_last_words();
  exit();
  EXPECT_EQ(receive(kInjectTag), Errc::ok);
  exiting_.endpoint.close();
  staying_.endpoint.abort();
  EXPECT_EQ(std::ranges::count(table, std::byte{0}), 0) << "filler was written";
  EXPECT_TRUE(flag == 0 || std::ranges::count(table, std::byte{7}) == std::ssize(table));
}

TEST_P(Disowning, AMessageThatIsFencedBehindAnUnfinishedWriteDoesNotArrive) {
  if (!can_lose()) return;
  std::vector<std::byte> table(kSmallBytes);
  const MemoryRegion data(staying_.domain, table);
  Request fenced = staying_.endpoint.async_receive(to_exiting_, kSendTag, Bytes());
  exiting_is_cut_ = true;
  exiting_.endpoint.write(to_staying_, data.remote(), memory_.first(kSmallBytes)).check();
  inject_last_words();
  exiting_.endpoint.inject(to_staying_, kSendTag, ConstBytes(), {.fence = true}).check();
  exit();
  EXPECT_EQ(receive(kInjectTag), Errc::ok);
  EXPECT_TRUE(is_peer_failure(fenced.wait(kPatience).status.code()));
}

TEST_P(Disowning, AReadAndAnAtomicUnderWayCostNoInject) {
  if (!can_lose()) return;
  std::vector<std::uint64_t> table(kSmallBytes);
  const MemoryRegion region(staying_.domain, table);
  staying_is_cut_ = true;
  auto* const before = reinterpret_cast<std::uint64_t*>(memory_.data());
  exiting_.endpoint.fetch_add<std::uint64_t>(to_staying_, region.remote(), 1, *before).check();
  exiting_.endpoint.read(to_staying_, region.remote(), memory_.last(kSmallBytes)).check();
  inject_last_words();
  exit();
  EXPECT_EQ(receive(kInjectTag), Errc::ok);
  EXPECT_EQ(exiting_.endpoint.close().undelivered_injects, 0);
}

TEST_P(Disowning, ASendIntoAReceiveThatHadMatchedFailsAndCostsNoInject) {
  if (!can_lose()) return;
  const std::vector<std::byte> message(kLargeBytes);
  Request send = staying_.endpoint.async_send(to_exiting_, kSendTag, message);
  exiting_.await_message(to_staying_, kSendTag);
  staying_is_cut_ = true;
  exiting_.endpoint.receive(to_staying_, kSendTag, memory_).check();
  inject_last_words();
  exit();
  EXPECT_EQ(send.wait(kPatience).status, Errc::peer_closed);
  EXPECT_EQ(receive(kInjectTag), Errc::ok);
}

INSTANTIATE_TEST_SUITE_P(Exit, Disowning, testing::Values("shm", "tap"));

}  // namespace
}  // namespace sennit::test
