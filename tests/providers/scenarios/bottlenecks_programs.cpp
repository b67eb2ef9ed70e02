#include <fcntl.h>

#include "scenario/parts.hpp"

using namespace scenario;

// swapper ADDRESS BYTES PIPE END: keeps exchanging messages with a peer, until anything fails. The two begin together,
// by opening the ends 0 and 1 of a named pipe.
SENNIT_PROGRAM(swapper) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  Node node;
  const Peer peer = node.peers.insert(Address::parse(argv[1]).value());
  std::vector<char> sent(std::stoul(argv[2])), received(sent.size());
  close(open(argv[3], std::stoi(argv[4]) == 0 ? O_RDONLY : O_WRONLY));
  puts("began");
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
