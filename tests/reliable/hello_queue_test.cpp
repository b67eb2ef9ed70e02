#include "reliable/session/hello_queue.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

using enum HelloQueue::Precedence;

wire::Hello hello_with(std::uint64_t nonce) {
  wire::Hello hello;
  hello.nonce = nonce;
  return hello;
}

TEST(HelloQueue, ARepeatFreshensItsAnswerAndKeepsItsPlace) {
  HelloQueue queue;
  queue.add(PeerIndex{7}, hello_with(1), replaces);
  queue.add(PeerIndex{3}, hello_with(2), replaces);
  queue.add(PeerIndex{7}, hello_with(3), replaces);
  queue.add(PeerIndex{3}, hello_with(4), yields);
  EXPECT_EQ(queue.next().value().nonce, 3);
  EXPECT_EQ(queue.next().value().nonce, 2);
  EXPECT_TRUE(queue.empty());
}

TEST(HelloQueue, AWithdrawnHelloIsSkipped) {
  HelloQueue queue;
  queue.add(PeerIndex{1}, hello_with(1), yields);
  queue.add(PeerIndex{2}, hello_with(2), yields);
  queue.withdraw(PeerIndex{1});
  EXPECT_EQ(queue.next().value().nonce, 2);
  EXPECT_FALSE(queue.next());
}

TEST(HelloQueue, IsBounded) {
  HelloQueue queue;
  for (std::uint32_t peer = 0; peer < 100'000; ++peer) queue.add(PeerIndex{peer}, hello_with(1), replaces);
  int kept = 0;
  while (queue.next()) ++kept;
  EXPECT_EQ(kept, 16384);
}

}  // namespace
}  // namespace sennit::reliable
