#include "scenario/parts.hpp"

using namespace scenario;

// swapper ADDRESS BYTES: keeps exchanging messages with a peer, until anything fails.
SENNIT_PROGRAM(swapper) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  Node node;
  const Peer peer = node.peers.insert(Address::parse(argv[1]).value());
  std::vector<char> sent(std::stoul(argv[2])), received(sent.size());
  const auto swap = [&] {
    Request both[] = {node.endpoint.async_send(peer, 1, sent), node.endpoint.async_receive(peer, 1, received)};
    return wait_all(both).status.ok();
  };
  for (bool is_first = true; swap(); std::this_thread::sleep_for(100ms)) {
    if (std::exchange(is_first, false)) puts("met");
  }
  puts("failed");
  return pause();
}
