// Moments of a restart that only the library's own classes can arrange. tests/faults has the rest.
#include <gtest/gtest.h>

#include <thread>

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

// An alarm rings within a pass, between its look at the replacements and its reads. It stands for a lost core.
TEST_P(Replacements, AnotherDomainTakesNothingThatTheOldLifeSentAfterItsSuccessorWasMet) {
  Node bystander(settings), first_life(settings);
  Node elsewhere(settings, {.incarnation = first_life.endpoint.incarnation()});
  const Peer peer = told.peers.insert(first_life.endpoint.identity());
  const Address address = first_life.endpoint.address();
  first_life.endpoint.close();
  told.peers.restarted(peer, address).check();  // Nobody answers, so it may not have restarted after all.
  const Peer to_bystander = elsewhere.peers.insert(bystander.endpoint.address());
  for (const Tag tag : {1, 2}) bystander.endpoint.receive(kAnyPeer, tag, {}).check();
  elsewhere.finish(elsewhere.endpoint.send(to_bystander, 1, {}));
  bystander.finish(1);

  Node second_life(settings, {address});
  told.endpoint.receive(kAnyPeer, 1, {}).check();
  {
    fabric::DomainState& domain = *fabric::Access::state(bystander.domain);
    const std::scoped_lock locked(domain.progress);
    domain.progress.set_alarm(Time{}, [&] {
      second_life.finish(second_life.endpoint.send(second_life.peers.insert(told.endpoint.address()), 1, {}));
      elsewhere.endpoint.send(to_bystander, 2, {}).check();
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    });
    std::this_thread::sleep_for(std::chrono::milliseconds(10));  // A pass reads all transports once all are quiet.
    domain.progress.poll();
  }
  EXPECT_FALSE(elsewhere.next().status.ok());
  EXPECT_FALSE(bystander.queue.next(Duration::zero()));
}

}  // namespace
}  // namespace sennit::test
