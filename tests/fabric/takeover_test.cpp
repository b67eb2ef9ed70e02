// The hand-over to the progress thread. Whatever a process did last, its peers must be served once it has left.
#include <gtest/gtest.h>

#include <thread>
#include <tuple>

#include "base/clock.hpp"
#include "base/random.hpp"
#include "support/node.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

/// Makes a few calls, with absences between them that lie around the time after which the progress thread takes over.
void fidget(Node& node, Random random) {
  for (auto calls = random.below(6); calls != 0; --calls) {
    const Duration span = random.between({}, 2500us);
    const Time end = now() + span;
    switch (random.below(8)) {
      case 0:
        node.queue.next(span);
        break;
      case 1:
        node.queue.next(0s);
        break;
      case 2:
        while (now() < end) node.queue.next(0s);
        break;
      case 3:
        while (now() < end) node.endpoint.inspect();
        break;
      case 4:
        node.queue.prepare_to_sleep();
        break;
      case 5:
        std::ignore = node.domain.allocate(8);
        break;
      case 6:
        Endpoint(node.domain, node.peers, node.queue).abort();
        break;
      default:
        std::this_thread::sleep_for(span);
    }
  }
}

class Takeover : public testing::TestWithParam<const char*> {};

TEST_P(Takeover, FollowsAnySequenceOfCalls) {
  const Settings settings = private_settings(GetParam());
  Node node(settings), peer(settings);
  const Peer to_node = peer.peers.insert(node.endpoint.address()), to_peer = node.peers.insert(peer.endpoint.address());
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    int received = -1, returned = -1;
    node.endpoint.receive(kAnyPeer, 1, bytes_of(received), {.quiet = true}).check();
    {
      std::jthread second;
      if (random.below(2) == 0) second = std::jthread(fidget, std::ref(node), Random(random.next()));
      fidget(node, Random(random.next()));
    }
    if (random.below(2) == 0) {
      node.endpoint.inject(to_peer, 2, bytes_of(round), {.more = random.below(2) == 0}).check();
      peer.finish(peer.endpoint.receive(kAnyPeer, 2, bytes_of(returned)));
      ASSERT_EQ(returned, round);
    }
    peer.finish(peer.endpoint.send(to_node, 1, bytes_of(round)));
    node.queue.next(0s);  // Its lock orders the progress thread's write before this read.
    ASSERT_EQ(received, round);
  }
}

INSTANTIATE_TEST_SUITE_P(Providers, Takeover, testing::Values("shm", "udp", "tcp"));

}  // namespace
}  // namespace sennit::test
