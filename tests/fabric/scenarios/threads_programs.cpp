#include <iostream>

#include "scenario/parts.hpp"

using namespace scenario;

// The main thread only flushes, and has been in a collective. A worker that injects for itself flushes before it.
SENNIT_PROGRAM(late_flusher) {
  Job job = Job::join();
  Node node;
  Endpoint& endpoint = node.endpoint;
  for (const Address& address : job.all_gather(endpoint.address())) node.peers.insert(address);
  job.world().barrier();
  bool right = true;
  if (job.rank() == 0) {
    std::thread([&] { endpoint.inject(Peer(1), 1, {}).check(), endpoint.give_up(Peer(1)); }).join();
    std::thread([&] {
      const Request receive = endpoint.async_receive(Peer(0), 1, Bytes());
      endpoint.inject(Peer(0), 1, {}).check();
      right = !endpoint.flush().ok();
    }).join();
    right = right && !endpoint.flush().ok();
    std::puts(right ? "the loss is reported" : "WRONG: a flush succeeds for a lost inject");
  }
  job.barrier();
  return right ? 0 : 1;
}

// Two threads share an endpoint. Each injects a record to its own peer and flushes, and takes a successful flush to
// mean that its record was delivered. The first thread's peer has been killed, so none of its flushes may succeed.
namespace two_flushers {
struct Slot {
  Address address;
  std::atomic<bool> up;
};

pid_t start_receiver(Slot& slot) {
  if (const pid_t child = fork()) return child;
  Node node(on_machine(0), {.peers_have_started = true});
  slot.address = node.endpoint.address(), slot.up = true;
  for (int record;;) (void)node.endpoint.async_receive(kAnyPeer, 1, bytes_of(record)).wait();
}

SENNIT_PROGRAM(two_flushers) {
  auto& slots = *shared_with_children<std::array<Slot, 2>>();
  const pid_t doomed = start_receiver(slots[0]), healthy = start_receiver(slots[1]);
  while (!slots[0].up || !slots[1].up) usleep(1000);
  Node node(on_machine(0), {.peers_have_started = true});
  const Peer dead = node.peers.insert(slots[0].address), live = node.peers.insert(slots[1].address);
  const auto store = [&](Peer peer, int record) {
    return node.endpoint.inject(peer, 1, bytes_of(record)).ok() && node.endpoint.flush().ok();
  };
  if (!store(dead, 0) || !store(live, 0)) return 2;
  kill(doomed, SIGKILL), waitpid(doomed, nullptr, 0);

  std::jthread other([&](std::stop_token stop) {
    while (!stop.stop_requested()) store(live, 0), usleep(1000);
  });
  int tries = 0, confirmed = 0;
  for (const auto end = Clock::now() + 25s; tries < 3 || Clock::now() < end;) {
    if (!node.endpoint.inject(dead, 1, bytes_of(++tries)).ok()) return 2;
    usleep(tries == 1 ? 1'500'000 : 20'000);  // Some computing, before the record has to be safe.
    if (node.endpoint.flush().ok() && ++confirmed == 3) break;
  }
  other.request_stop(), other.join();
  kill(healthy, SIGKILL);
  printf("flush succeeded for %d of %d records that were injected to a dead process\n", confirmed, tries);
  flush_and_exit(confirmed != 0);
}
}  // namespace two_flushers

// A thread takes completions until the queue is interrupted. Another cancels its receive, and interrupts the queue.
SENNIT_PROGRAM(interrupted_taker) {
  const bool lull = std::strcmp(argv[1], "lull") == 0;
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  int lost = 0;
  for (int trial = 0; trial < 20; ++trial) {
    CompletionQueue queue(domain);
    Endpoint endpoint(domain, peers, queue);
    char byte = 0;
    endpoint.receive(kAnyPeer, 0, {&byte, 1}, {.context = &byte}).check();
    std::atomic<bool> ended = false;
    std::jthread taker([&] {
      while (queue.next()) continue;
      ended = true;
    });
    std::this_thread::sleep_for(30ms);
    endpoint.cancel(&byte);
    if (lull) std::this_thread::sleep_for(100ms);
    queue.interrupt();
    for (int i = 0; i < 100 && !ended; ++i) std::this_thread::sleep_for(10ms);
    lost += !ended;
    while (!ended) queue.interrupt();
  }
  std::cout << argv[1] << ": " << lost << " of 20 interrupts were lost" << std::endl;
  return lost != 0;
}
