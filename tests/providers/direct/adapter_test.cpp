// The raw device, without its driver.
#include "providers/direct/adapter.hpp"

#include <gmock/gmock.h>

#include <ctime>

#include "providers/datagram/packets.hpp"
#include "providers/udp/udp_provider.hpp"

namespace sennit::direct {
namespace {

using testing::ElementsAre;

class RawAdapter : public testing::Test {
 protected:
  static Settings smallest_rings() {
    Settings settings = test::on_loopback();
    settings.direct_ring = Adapter::kSmallestRing;
    return settings;
  }

  template <class Poll>
  auto await(Poll poll) {
    while (true) {
      if (const auto completion = poll()) return *completion;
      if (adapter.arm_interrupt() && !test::becomes_readable(adapter.interrupt_descriptor(), test::kPacketPatience)) {
        throw std::runtime_error("no completion");
      }
    }
  }
  CompletionStatus next_send() {
    return await([&] { return adapter.poll_send(); });
  }
  ReceiveCompletion next_receive() {
    return await([&] { return adapter.poll_receive(); });
  }

  bool post(ConstBytes bytes, MemoryKey key, std::size_t packet_bytes = 1472) {
    const BurstPiece piece{bytes, key};
    return adapter.post_send({peer->address(), {&piece, 1}, packet_bytes});
  }
  CompletionStatus send(ConstBytes bytes, MemoryKey key, std::size_t packet_bytes = 1472) {
    EXPECT_TRUE(post(bytes, key, packet_bytes));
    adapter.ring_doorbell();
    return next_send();
  }

  void arrive(std::string_view text) { test::send_text(*peer, adapter.port().address(), text, 1472); }
  void await_drops(std::uint64_t count) {
    const Time end = now() + test::kPacketPatience;
    while (adapter.dropped_packets() < count && now() < end) std::this_thread::yield();
    ASSERT_EQ(adapter.dropped_packets(), count);
  }

  std::vector<std::byte> storage = std::vector<std::byte>(512 << 10, std::byte{'x'});
  Bytes memory = storage;
  Adapter adapter{smallest_rings()};
  std::unique_ptr<DatagramProvider> peer = udp::make_provider(test::on_loopback());
};

TEST_F(RawAdapter, SendsOnlyFromWithinRegisteredMemory) {
  EXPECT_EQ(send(memory.first(1), MemoryKey{}), CompletionStatus::bad_key);
  const MemoryKey old_key = *adapter.register_memory(memory);
  adapter.deregister_memory(old_key);
  const MemoryKey key = *adapter.register_memory(memory.subspan(100, 100));
  EXPECT_EQ(send(memory.subspan(100, 2), old_key), CompletionStatus::bad_key);
  EXPECT_EQ(send(memory.subspan(99, 3), key), CompletionStatus::out_of_range);
  EXPECT_EQ(send(memory.subspan(197, 4), key), CompletionStatus::out_of_range);
  EXPECT_EQ(send(memory.subspan(300, 1), key), CompletionStatus::out_of_range);
  EXPECT_EQ(send(memory.subspan(195, 5), key), CompletionStatus::ok);
  EXPECT_THAT(test::collect(*peer, 1), ElementsAre("xxxxx"));
}

TEST_F(RawAdapter, RefusesBurstsBeyondItsLimits) {
  const MemoryKey key = *adapter.register_memory(memory);
  EXPECT_EQ(send(memory.first(1473), key, 1473), CompletionStatus::malformed);
  EXPECT_EQ(send(memory.first(1472 * adapter.port().limits().burst_packets + 1), key), CompletionStatus::malformed);
}

TEST_F(RawAdapter, ASendHoldsItsPlaceUntilItsCompletionIsPolled) {
  const MemoryKey key = *adapter.register_memory(memory);
  for (std::size_t i = 0; i < Adapter::kSmallestRing; ++i)
    ASSERT_TRUE(post(memory.first(1), i == 3 ? MemoryKey{} : key));
  adapter.ring_doorbell();
  EXPECT_EQ(test::collect(*peer, 7).size(), 7u);
  EXPECT_FALSE(post(memory.first(1), key));
  for (std::size_t i = 0; i < Adapter::kSmallestRing; ++i)
    EXPECT_EQ(next_send(), i == 3 ? CompletionStatus::bad_key : CompletionStatus::ok);
  EXPECT_TRUE(post(memory.first(1), key));
}

TEST_F(RawAdapter, DropsWhatFindsNoPostedBuffer) {
  arrive("too early");
  await_drops(1);
  ASSERT_TRUE(adapter.post_receive({memory.first(ReceiveEngine::kSmallestBuffer), *adapter.register_memory(memory)}));
  arrive("in time");
  arrive("too late");
  const ReceiveCompletion completion = next_receive();
  EXPECT_THAT(test::packets_of(completion.arrival), ElementsAre("in time"));
  EXPECT_TRUE(completion.buffer_returned);
  await_drops(2);
  EXPECT_FALSE(adapter.poll_receive());
}

TEST_F(RawAdapter, DropsWhatFindsTheCompletionRingFull) {
  ASSERT_TRUE(adapter.post_receive({memory, *adapter.register_memory(memory)}));
  for (std::size_t i = 0; i < Adapter::kSmallestRing * ReceiveEngine::kCompletionsPerDescriptor + 5; ++i) arrive("a");
  await_drops(5);
}

TEST_F(RawAdapter, ReceivesOnlyIntoRegisteredMemory) {
  const Bytes half = memory.first(memory.size() / 2);
  const MemoryKey old_key = *adapter.register_memory(memory), key = *adapter.register_memory(half);
  adapter.post_receive({memory, MemoryKey{}});
  adapter.post_receive({memory, key});
  adapter.post_receive({half.first(100), key});
  for (const CompletionStatus expected :
       {CompletionStatus::bad_key, CompletionStatus::out_of_range, CompletionStatus::malformed}) {
    if (expected == CompletionStatus::bad_key) arrive("packet");
    EXPECT_EQ(next_receive().status, expected);
  }
  await_drops(1);

  adapter.post_receive({memory, old_key});
  adapter.deregister_memory(old_key);
  arrive("packet");
  EXPECT_EQ(next_receive().status, CompletionStatus::bad_key);
  await_drops(2);
  EXPECT_THAT(storage, testing::Each(std::byte{'x'}));
}

TEST_F(RawAdapter, RegistrationHasALimitAndACost) {
  const Time start = now();
  MemoryKey last{};
  for (std::size_t i = 0; i < Adapter::kMostRegistrations; ++i) last = adapter.register_memory(memory).value();
  EXPECT_GT(now() - start, std::chrono::milliseconds(20));
  EXPECT_FALSE(adapter.register_memory(memory));
  adapter.deregister_memory(last);
  EXPECT_TRUE(adapter.register_memory(memory));
}

TEST_F(RawAdapter, SleepsWhenIdle) {
  send(memory.first(1), *adapter.register_memory(memory));
  const std::clock_t before = std::clock();
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  EXPECT_LT(std::clock() - before, CLOCKS_PER_SEC / 20);
}

}  // namespace
}  // namespace sennit::direct
