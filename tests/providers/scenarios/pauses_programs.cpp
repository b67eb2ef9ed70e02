#include "scenario/parts.hpp"

using namespace scenario;

// Takes a greeting, and then waits for a large message from any peer, until a session fails.
SENNIT_PROGRAM(open_receiver) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  Node node;
  std::vector<char> bytes(16 << 20);
  node.endpoint.async_receive(kAnyPeer, 1, bytes).wait().status.check();
  node.endpoint.receive(kAnyPeer, 2, bytes).check();
  puts("met");
  while (node.endpoint.statistics().sessions_failed == 0) node.queue.next(20ms);
  puts("failed");
  return pause();
}

// halting_sender ADDRESS: greets the receiver, waits for a line, and stops amid a large message.
SENNIT_PROGRAM(halting_sender) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  Node node;
  const Peer peer = node.peers.insert(Address::parse(argv[1]).value());
  const std::vector<char> greeting(1), bytes(16 << 20);
  node.endpoint.async_send(peer, 1, greeting).wait().status.check();
  getchar();
  const auto packets = [&] { return node.endpoint.statistics().packets_sent; };
  const auto before = packets();
  node.endpoint.send(peer, 2, bytes).check();
  while (packets() == before) node.queue.next(1ms);
  puts("stopping");
  return raise(SIGSTOP);
}
