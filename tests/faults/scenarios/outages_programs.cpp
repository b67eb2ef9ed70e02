#include "scenario/parts.hpp"

using namespace scenario;

// A master keeps a receive posted for each worker of a large job, and posts it again if it fails. 7,000 workers, eight
// on a machine, are cut off for good. 300 others are alive and idle, and are cut off once, for 4 s.
namespace master_of_dead {
constexpr int kLive = 300;

SENNIT_PROGRAM(master_of_dead) {
  const int dead = 7000;
  nft("add table inet t; add chain inet t down { type filter hook input priority 0; }; "
      "add rule inet t down ip daddr 127.2.0.0/16 drop; add chain inet t cut { type filter hook input priority 1; }");
  Fabric fabric(Settings{.providers = "udp", .key = "a-key-for-this-trial"});
  Domain domain(fabric), workers_domain(fabric);
  AddressVector peers(domain), workers_peers(workers_domain);
  CompletionQueue queue(domain), workers_queue(workers_domain);
  Endpoint master(domain, peers, queue, {.address = Address::parse("127.0.0.2:7000")});
  workers_peers.insert(master.address());
  std::deque<Endpoint> workers;
  std::vector<std::uint64_t> inbox(kLive + dead);
  const auto expect = [&](Peer peer) { master.receive(peer, 1, bytes_of(inbox[int(peer)])).check(); };
  for (int i = 0; i < kLive; ++i) {
    const EndpointOptions options{.address = Address::ipv4(0x7f010001 + i, 7000)};
    expect(peers.insert(workers.emplace_back(workers_domain, workers_peers, workers_queue, options).address()));
  }

  int given_up = 0;
  const auto start = Clock::now();
  const auto serve_until = [&](Duration when) {
    while (const auto failed = queue.next(std::max<Duration>(start + when - Clock::now(), 0s))) {
      given_up += int(failed->peer) < kLive;
      expect(failed->peer);
    }
  };
  for (int i = 0; i < dead; ++i) {  // One after another, over 8 s.
    serve_until(1s + Duration(8s) * i / dead);
    expect(peers.insert(Address::ipv4(0x7f020001 + i / 8, 7000 + i % 8)));
  }
  serve_until(10s);
  const int before_cut = given_up;
  nft("add rule inet t cut ip daddr 127.1.0.0/16 drop");
  serve_until(14s);
  nft("flush chain inet t cut");
  serve_until(22s);
  printf("beside %d dead peers, a cut of 4 s failed the receives of %d of %d live ones (%d before the cut)\n", dead,
         given_up - before_cut, kLive, before_cut);
  flush_and_exit(given_up != 0);
}
}  // namespace master_of_dead

// A peer is killed, and leaves no witness. With `broken`, the flow from our own port is dropped, so only the further
// flows can bounce. With `silent`, nothing bounces. It prints whether the peer's port is known to be closed.
SENNIT_PROGRAM(bouncing_peer) {
  const std::string flows = argv[1];
  const pid_t server = fork();
  if (server == 0) {
    Node node = udp_node("127.0.0.3:7000");
    node.endpoint.receive(kAnyPeer, 1, {}).check();
    return pause();
  }
  Node node = udp_node("127.0.0.2:7000");
  const Peer peer = node.peers.insert(*Address::parse("127.0.0.3:7000"));
  if (!node.endpoint.async_send(peer, 1, {}).wait().status.ok()) return 2;
  nft("add table ip t; add chain ip t in { type filter hook input priority 0; }");
  if (flows == "broken") nft("add rule ip t in ip saddr 127.0.0.2 udp sport 7000 drop");
  if (flows == "silent") nft("add rule ip t in ip daddr 127.0.0.3 drop");
  kill(server, SIGKILL);
  waitpid(server, nullptr, 0);
  const Status status = node.endpoint.async_send(peer, 1, {}).wait().status;
  printf("%s %s\n", std::string(name(status.code())).c_str(), node.endpoint.last_words_of(peer) ? "closed" : "unknown");
  flush_and_exit(0);
}
