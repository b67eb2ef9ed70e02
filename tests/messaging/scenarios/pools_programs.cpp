#include "scenario/parts.hpp"

using namespace scenario;

namespace {

long peak_mib() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss >> 10;
}

}  // namespace

// Holds a region until the file "end" appears, and prints by how many MiB its peak memory has grown.
SENNIT_PROGRAM(region_owner) {
  Node node;
  std::vector<char> data(16 << 20, 1);
  const MemoryRegion region(node.domain, data, {.key = RegionKey{7}});
  const long before = peak_mib();
  std::ofstream("owner") << node.endpoint.identity().to_string();
  while (access("end", F_OK) != 0) (void)node.queue.next(100ms);
  printf("%ld\n", peak_mib() - before);
  flush_and_exit(0);
}

// region_readers OWNER COUNT: so many endpoints read all of that region at once, twice.
SENNIT_PROGRAM(region_readers) {
  allow_many_files();
  Node node;
  std::vector<char> data(16 << 20);
  const Peer owner = node.peers.insert(Identity::parse(argv[1]).value());
  std::deque<Endpoint> readers;
  for (int left = std::atoi(argv[2]); left > 0; --left) readers.emplace_back(node.domain, node.peers, node.queue);
  for (int round = 0; round < 2; ++round) {
    for (Endpoint& reader : readers) reader.read(owner, {RegionKey{7}, 0}, data).check();
    for (std::size_t i = 0; i < readers.size(); ++i) node.queue.next().value().check();
  }
  return std::ranges::count(data, 1) != std::ssize(data);
}

// Messages fill the receiver's room, and are all received. Their sender then injects one more, and leaves.
SENNIT_PROGRAM(inject_after_flood) {
  Node sender, receiver;
  const Peer peer = sender.peers.insert(receiver.endpoint.identity());
  std::vector<char> block(256 << 10), into(block.size()), last(100);
  sender.endpoint.receive(peer, 77, {}).check();
  for (int i = 0; i < 30; ++i) sender.endpoint.send(peer, 1, block).check();
  sender.endpoint.send(peer, 3, {}).check();
  receiver.endpoint.async_receive(kAnyPeer, 3, {}).wait().check();
  for (int i = 0; i < 30; ++i) receiver.endpoint.async_receive(kAnyPeer, 1, into).wait().check();
  for (int i = 0; i < 31; ++i) sender.queue.next().value().check();
  sender.endpoint.inject(peer, 2, last).check();
  if (!sender.endpoint.hand_over(Sends::copied, 12s)) return 1;
  sender.endpoint.close();
  return !receiver.endpoint.async_receive(kAnyPeer, 2, last).wait(1s).status.ok();
}

SENNIT_PROGRAM(counted_refusal) {
  Node node;
  Counter counter(node.domain);
  const Status status = node.endpoint.async_send(Peer(5), 1, {}, {.counter = &counter}).wait().status;
  return status != Errc::unknown_peer || counter.errors() != 1 || counter.value() != 0;
}

// stream_source FILE: writes its identity there, and answers each request with a large message.
SENNIT_PROGRAM(stream_source) {
  Node node;
  const std::vector<char> block(256 << 10);
  std::ofstream(argv[1]) << node.endpoint.identity().to_string();
  while (true) {
    const Completion asked = node.endpoint.async_receive(kAnyPeer, 1, {}).wait();
    const Peer asker = asked.peer == kUnlistedPeer ? node.peers.insert(asked.address) : asked.peer;
    (void)node.endpoint.send(asker, 2, block, {.quiet = true});
  }
}

// stream_sink SOURCE: keeps 32 requests open, and prints a dot for each answer.
SENNIT_PROGRAM(stream_sink) {
  Node node;
  const Peer source = node.peers.insert(Identity::parse(argv[1]).value());
  std::vector<char> block(256 << 10);
  for (int posted = 1;; ++posted) {
    node.endpoint.receive(source, 2, block).check();
    node.endpoint.inject(source, 1, {}).check();
    if (posted < 32) continue;
    node.queue.next().value().check();
    if (write(STDOUT_FILENO, ".", 1) != 1) return 1;
  }
}

// bystander SOURCE: fails unless a large message comes within 5 s.
SENNIT_PROGRAM(bystander) {
  Node node;
  const Peer source = node.peers.insert(Identity::parse(argv[1]).value());
  std::vector<char> block(256 << 10);
  Request answer = node.endpoint.async_receive(source, 2, block);
  node.endpoint.inject(source, 1, {}).check();
  flush_and_exit(!answer.wait(5s).status.ok());
}
