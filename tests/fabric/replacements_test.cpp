// Moments of a restart that only the library's own classes can arrange. tests/faults has the rest.
#include <gtest/gtest.h>

#include "fabric/objects/address_vector_state.hpp"
#include "support/node.hpp"

namespace sennit::test {
namespace {

class Replacements : public testing::TestWithParam<const char*> {
 protected:
  const Settings settings = private_settings(GetParam());
  Node told{settings};
};
INSTANTIATE_TEST_SUITE_P(Over, Replacements, testing::Values("shm", "udp"),
                         [](const auto& each) { return each.param; });

TEST_P(Replacements, AFailureNamesItsOwnRankThoughAnotherTakesItsAddress) {
  Node first(settings), second(settings), elsewhere(settings);
  const Peer taker = told.peers.insert(first.endpoint.identity()), left = told.peers.insert(second.endpoint.identity());
  told.endpoint.receive(left, 1, {}).check();
  {
    auto& peers = *fabric::Access::state(told.peers);
    const auto locked = peers.lock();
    peers.ranks_restarted({{taker, second.endpoint.identity()}, {left, elsewhere.endpoint.identity()}}).check();
  }
  const Completion failure = told.next();
  EXPECT_EQ(failure.status, Errc::peer_restarted);
  EXPECT_EQ(failure.peer, left);
}

}  // namespace
}  // namespace sennit::test
