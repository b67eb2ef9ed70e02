#include "scenario/parts.hpp"

using namespace scenario;

// Large messages spread over the odd ports of the range. Another user then opens an endpoint at each of those.
SENNIT_PROGRAM(ports_of_flows) {
  Node sender(on_machine(0, "udp")), receiver(on_machine(1, "udp"));
  const Peer peer = sender.peers.insert(receiver.endpoint.identity());
  std::vector<char> data(32 << 20), into(data.size());
  for (int tries = 0; std::system("ss -uanH 'src 127.0.0.1:20001 or src 127.0.0.1:20003' | grep -q .") != 0; ++tries) {
    if (tries == 100) return 2;
    receiver.endpoint.receive(kAnyPeer, 1, into).check();
    sender.endpoint.async_send(peer, 1, data).wait().check();
  }
  if (setuid(4321) != 0) return 2;
  for (const char* address : {"127.0.0.1:20001", "127.0.0.1:20003"}) {
    Node root(on_machine(0, "udp"), {.address = Address::parse(address)});
    root.endpoint.receive(kAnyPeer, 1, {}).check();
    receiver.endpoint.async_send(receiver.peers.insert(root.endpoint.identity()), 1, {}).wait().check();
  }
  return 0;
}

// A job that survives failures. It finishes at once, unless it has an argument.
SENNIT_PROGRAM(finisher) {
  Job job = Job::join({.survive = true});
  puts("joined");
  fflush(stdout);
  if (argc > 1) std::this_thread::sleep_for(1h);
  job.finish();
  return 0;
}

// Runs barriers for ever, through failures.
SENNIT_PROGRAM(recoverer) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  try {
    Job job = Job::join({.survive = true});
    printf("pid %d %d\n", job.rank(), getpid());
    while (true) {
      try {
        job.barrier();
        if (job.rank() == 0) puts("epoch");
        for (;; std::this_thread::sleep_for(100ms)) job.barrier();
      } catch (const PeerFailed&) {
        job.recover();
      }
    }
  } catch (const Error& error) {
    verdict(false, error.what());
    return 1;
  }
}
