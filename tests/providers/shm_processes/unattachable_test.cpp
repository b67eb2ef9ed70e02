// Payloads that the sender can read, and that cross-memory attach cannot.
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

#include "support/memory.hpp"
#include "support/node.hpp"

namespace sennit::test {
namespace {

constexpr std::size_t kBytes = (3 << 20) + 77;

/// Sends the buffer three times with a small message behind each, all at once, and checks what arrives.
void expect_delivery(Node& sender, Node& receiver, ConstBytes buffer) {
  constexpr std::size_t kMessages = 6;
  const Peer to = sender.peers.insert(receiver.endpoint.address());
  std::vector<std::vector<std::byte>> inboxes;
  for (std::size_t i = 0; i < kMessages; ++i) {
    receiver.endpoint.receive(kAnyPeer, 1, inboxes.emplace_back(i % 2 == 0 ? buffer.size() : 100)).check();
  }
  for (const auto& inbox : inboxes) sender.endpoint.send(to, 1, buffer.first(inbox.size())).check();
  receiver.finish(kMessages);
  sender.finish(kMessages);
  for (const auto& inbox : inboxes) EXPECT_TRUE(std::ranges::equal(inbox, buffer.first(inbox.size())));
}

// The processor reads a page that is mapped only for writing, and the kernel refuses to, as it does for memfd_secret.
TEST(UnattachableMemory, IsCopiedByItsSenderFromTheFirstByteThatCannotBeAttached) {
  for (const std::size_t attachable_bytes : {0, 64 << 10, 1 << 20}) {
    auto* const memory =
        static_cast<std::byte*>(mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    std::ranges::copy(pattern(kBytes, 1), memory);
    ASSERT_EQ(mprotect(memory + attachable_bytes, kBytes - attachable_bytes, PROT_WRITE), 0);
    const Settings settings = private_settings("shm");
    Node sender(settings), receiver(settings);
    expect_delivery(sender, receiver, {memory, kBytes});
    munmap(memory, kBytes);
  }
}

}  // namespace
}  // namespace sennit::test
