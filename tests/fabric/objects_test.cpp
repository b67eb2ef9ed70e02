// The public objects, in one process.
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <deque>
#include <thread>

#include "support/node.hpp"
#include "support/process.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

Address numbered(std::uint16_t port) { return Address::ipv4(0x7f000001, port); }

TEST(AddressVector, GivesTheLowestFreeNumber) {
  Node node(private_settings("udp"));
  AddressVector& peers = node.peers;
  for (std::uint16_t i = 0; i < 4; ++i) EXPECT_EQ(peers.insert(numbered(i)), Peer(i));
  EXPECT_EQ(peers.insert(numbered(2)), Peer(2));
  peers.remove(Peer(2)).check();
  peers.remove(Peer(1)).check();
  EXPECT_EQ(peers.remove(Peer(1)), Errc::unknown_peer);
  EXPECT_EQ(peers.size(), 2U);
  EXPECT_EQ(peers.find(numbered(1)), std::nullopt);
  EXPECT_EQ(peers.address_of(Peer(1)), std::nullopt);
  EXPECT_EQ(peers.insert(numbered(2)), Peer(1));
  EXPECT_EQ(peers.insert(numbered(9)), Peer(2));
  EXPECT_EQ(peers.insert(numbered(1)), Peer(4));
}

TEST(AddressVector, ReplacingLeavesWhatIsPendingWithTheOldAddress) {
  Node node(private_settings("shm"));
  const Peer peer = node.peers.insert(node.endpoint.address());
  EXPECT_EQ(node.peers.replace(node.peers.insert(numbered(1)), node.endpoint.address()), Errc::invalid_argument);
  node.endpoint.send(peer, 1, {}).check();
  node.peers.replace(peer, numbered(2)).check();
  EXPECT_EQ(node.peers.find(numbered(2)), peer);
  node.endpoint.receive(kAnyPeer, 1, {}).check();
  for (const Completion& done : node.finish(2)) {
    EXPECT_EQ(done.peer, kUnlistedPeer);
    EXPECT_EQ(done.address, node.endpoint.address());
  }
}

TEST(AddressVector, AResultThatIsUnreadDoesNotKeepANumberThatChangesHands) {
  const Settings settings = private_settings("udp");
  for (const bool removes : {true, false}) {
    Node server(settings), client(settings);
    const Address at = client.endpoint.address();
    const Peer peer = server.peers.insert(at);
    for (int i = 0; i < 2; ++i) server.endpoint.receive(kAnyPeer, 1, {}).check();
    Request request = server.endpoint.async_receive(kAnyPeer, 1, {});
    for (int i = 0; i < 3; ++i)
      client.finish(client.endpoint.send(client.peers.insert(server.endpoint.address()), 1, {}));
    Request watch = server.endpoint.async_receive(peer, 2, {});
    client.endpoint.close();
    ASSERT_EQ(watch.wait(kPatience).status, Errc::peer_closed);

    (removes ? server.peers.remove(peer) : server.peers.replace(peer, numbered(1))).check();
    ASSERT_EQ(server.peers.insert(numbered(1)), peer);
    const auto name_in = [](const auto& result) { return std::pair(result.peer, result.address); };
    EXPECT_EQ(name_in(server.next()), std::pair(kUnlistedPeer, at));
    EXPECT_EQ(name_in(request.wait()), std::pair(kUnlistedPeer, at));
    EXPECT_EQ(name_in(server.endpoint.next_event(kPatience).value()), std::pair(kUnlistedPeer, at));
    const Peer again = server.peers.insert(at);
    EXPECT_EQ(name_in(server.next()), std::pair(again, at));
  }
}

TEST(Fabric, SaysWhyAProviderIsNotUsed) {
  Fabric fabric(private_settings("shm,broken"));
  fabric.add_provider(
      "broken", [](const Settings&) -> std::unique_ptr<DatagramProvider> { throw Error(Errc::system, "no adapter"); });
  std::vector<std::string> verdicts;
  for (const ProviderInfo& info : fabric.providers())
    verdicts.push_back(info.name + (info.selected ? "" : ": " + info.reason));
  EXPECT_THAT(verdicts, testing::ElementsAre("shm", "udp: not in SENNIT_PROVIDERS=shm,broken", HasSubstr("tcp: not in"),
                                             HasSubstr("direct: not in"), "broken: no adapter"));
  Domain domain(fabric);
  EXPECT_THAT([&] { Endpoint{domain}; }, ThrowsMessage<Error>("no adapter"));
}

TEST(Fabric, RefusesAListOfProvidersThatMakesNoSense) {
  EXPECT_THAT([] { Node{private_settings("shm,sctp")}; },
              ThrowsMessage<Error>(HasSubstr("no provider is named 'sctp'")));
  EXPECT_THAT([] { Node{private_settings("udp,direct")}; }, ThrowsMessage<Error>(HasSubstr("one datagram provider")));
  EXPECT_THROW(Node{private_settings("")}, Error);
}

TEST(Endpoint, HoldsItsAddressUntilClosedAndNoLonger) {
  for (const char* providers : {"shm", "shm,udp"}) {
    Node node(private_settings(providers));
    const EndpointOptions same{node.endpoint.address()};
    EXPECT_THROW(Endpoint(node.domain, same), Error);
    for (int i = 0; i < 20; ++i) {
      std::this_thread::sleep_for(2ms);  // The progress thread goes to sleep on its descriptors.
      node.endpoint.close();
      node.endpoint = Endpoint(node.domain, node.peers, node.queue, same);
    }
  }
}

TEST(Endpoint, KeepsWhatItDependsOnAlive) {
  std::optional<Node> node(std::in_place, private_settings("shm,udp"));
  const Peer self = node->peers.insert(node->endpoint.address());
  Endpoint endpoint = std::move(node->endpoint);
  node.reset();
  endpoint.receive(self, 1, {}).check();
  endpoint.inject(self, 1, {}).check();
  EXPECT_EQ(endpoint.flush(kPatience), Errc::ok);
}

TEST(Endpoint, RefusesObjectsOfAnotherDomain) {
  Node node(private_settings("udp")), other(private_settings("udp"));
  Counter counter(other.domain);
  EXPECT_THROW(Endpoint(node.domain, other.peers, node.queue), Error);
  EXPECT_THROW(Endpoint(node.domain, node.peers, other.queue), Error);
  EXPECT_EQ(node.endpoint.receive(kAnyPeer, 1, {}, {.counter = &counter}), Errc::invalid_argument);
}

TEST(MemoryRegion, RefusesACounterOfAnotherDomain) {
  Node node(private_settings("udp")), other(private_settings("udp"));
  Counter counter(other.domain);
  std::uint64_t cell = 0;
  EXPECT_THROW(const MemoryRegion region(node.domain, bytes_of(cell), {.write_counter = &counter}), Error);
  EXPECT_THROW(MemoryRegion(node.domain, bytes_of(cell)).set_write_counter(&counter), Error);
}

TEST(MemoryRegion, AKeyIsTakenUntilItsRegionCloses) {
  Node node(private_settings("udp"));
  int memory = 0;
  const auto open = [&] { return MemoryRegion(node.domain, bytes_of(memory), {.key = RegionKey{1}}); };
  open();
  const MemoryRegion region = open();
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("in use")));
}

TEST(Domain, ServesHundredsOfEndpointsMostOfThemIdle) {
  for (const char* providers : {"udp", "shm"}) {
    Node node(private_settings(providers));
    std::deque<Endpoint> many;
    while (many.size() < 100) node.peers.insert(many.emplace_back(node.domain, node.peers, node.queue).address());
    for (int round = 0; round < 2; ++round) {
      for (std::uint32_t i = 0; i < many.size(); ++i) {
        many[i].receive(kAnyPeer, 1, {}).check();
        node.endpoint.send(Peer(i), 1, {}).check();
        if (round == 0) node.finish(2);
      }
    }
    node.finish(2 * many.size());
  }
}

TEST(Domain, RunningOutOfDescriptorsIsAnError) {
  Process([](const Channel&) {
    const Settings settings = private_settings("shm,udp");
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    const rlimit before = limit;
    const int lowest_free = dup(0);
    for (int spare = 0;; ++spare) {
      limit.rlim_cur = lowest_free + spare;
      setrlimit(RLIMIT_NOFILE, &limit);
      try {
        Node node(settings);
        if (node.outcome(node.endpoint.write(node.peers.insert(node.endpoint.address()), {}, {})) == Errc::bad_key)
          break;
      } catch (const Error& error) {
        EXPECT_EQ(error.code(), Errc::out_of_resources) << error.what();
      }
      ASSERT_LT(spare, 30);
    }
    setrlimit(RLIMIT_NOFILE, &before);  // The leak checker needs some too.
  }).join();
}

}  // namespace
}  // namespace sennit::test
