// Memory runs out at each allocation in turn. A program of its own, since it replaces `operator new`.
#include <gtest/gtest.h>

#include "allocator/allocator.hpp"
#include "out_of_memory/scarcity.hpp"
#include "support/memory.hpp"
#include "support/node.hpp"

bool sennit::test::refuses_allocation(std::size_t /*size*/) {
  if (spares_other_threads && !counts_on_this_thread) return false;
  const bool last = allocations_left > 0 && --allocations_left == 0;
  if (last) ran_out = true;
  return last || (ran_out && stays_out);
}

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

struct Tally {
  int accepted = 0, ended = 0, failed = 0;
};

/// Posts one operation of every kind to itself, and closes. Only set-up may throw.
Tally use_an_endpoint(const Settings& settings, ConstBytes message, Bytes buffer, Bytes memory) {
  Tally tally;
  Node node(settings);
  const Peer self = node.peers.insert(node.endpoint.address());
  const MemoryRegion region(node.domain, memory);
  std::uint64_t before = 0;
  [&]() noexcept {
    Endpoint& endpoint = node.endpoint;
    const Status posts[] = {endpoint.send(self, 1, message),
                            endpoint.send(self, 2, message.first(100), {.copy = true}),
                            endpoint.receive(self, 2, buffer.first(100)),
                            endpoint.receive(kAnyPeer, 1, buffer),
                            endpoint.write(self, region.remote(), message),
                            endpoint.read(self, region.remote(), memory.first(0)),
                            endpoint.fetch_add(self, region.remote(), 1, before)};
    for (const Status posted : posts) ++(posted.ok() ? tally.accepted : tally.failed);
    const auto take = [&](Duration timeout) {
      const std::optional<Completion> done = node.queue.next(timeout);
      tally.ended += done ? 1 : 0;
      tally.failed += done && !done->status.ok() ? 1 : 0;
      return done.has_value();
    };
    while (tally.ended < tally.accepted && (take(10ms) || !ran_out)) {
    }
    endpoint.close(10ms);
    while (take(0s)) {
    }
  }();
  return tally;
}

class OutOfMemory : public testing::TestWithParam<std::tuple<const char*, bool>> {};
INSTANTIATE_TEST_SUITE_P(Over, OutOfMemory, testing::Combine(testing::Values("shm", "udp", "direct"), testing::Bool()));

TEST_P(OutOfMemory, IsAnErrorAndEveryAcceptedOperationStillEndsOnce) {
  const Settings settings = private_settings(std::get<0>(GetParam()));
  const Buffer message = pattern(300'000, 1);
  Buffer buffer(message.size()), memory(message.size());
  stays_out = std::get<1>(GetParam());
  for (long allocations = 1;; ++allocations) {
    Tally tally;
    Errc thrown = Errc::out_of_resources;
    allocations_left = allocations;
    try {
      tally = use_an_endpoint(settings, message, buffer, memory);
    } catch (const Error& error) {
      thrown = error.code();
    } catch (const std::bad_alloc&) {  // The test's own copy of the settings.
    }
    allocations_left = 0;
    const bool was_short = ran_out.exchange(false);
    ASSERT_EQ(thrown, Errc::out_of_resources) << "at allocation " << allocations;
    ASSERT_EQ(tally.ended, tally.accepted) << "at allocation " << allocations;
    if (was_short) continue;
    EXPECT_EQ(tally.failed, 0);
    EXPECT_GT(allocations, 50) << "the library's allocations are not seen";
    break;
  }
}

}  // namespace
}  // namespace sennit::test
