#include "scenario/parts.hpp"

using namespace scenario;

// Rank 1 gives its port up to an endpoint that has the job's key, and is no rank. Rank 0 then sends to rank 1.
SENNIT_PROGRAM(stranger_at_ranks_port) {
  Job job = Job::join();
  int value = 0;
  if (job.rank() == 0) {
    job.barrier();
    verdict(!job.endpoint().async_send(Peer(1), 1, bytes_of(value)).wait().status.ok(), "the send fails");
    job.barrier();
    return 0;
  }
  const Address address = job.endpoint().address();
  job.endpoint().abort();
  Node stranger(job.settings(), {.address = address});
  const Request receive = stranger.endpoint.async_receive(kAnyPeer, 1, bytes_of(value));
  job.barrier();
  job.barrier();
  return 0;
}

// The same for an endpoint like those of the plug-ins, which have no job.
SENNIT_PROGRAM(stranger_at_named_port) {
  Settings settings = Settings::from_environment();
  settings.peer_timeout = 2s;
  Node sender(settings, {.only_named_incarnations = true});
  const Identity dead = Node(settings).endpoint.identity();
  Node stranger(settings, {.address = dead.address});
  const Request receive = stranger.endpoint.async_receive(kAnyPeer, 1, {});
  for (int tries = 0; tries < 2; ++tries)
    verdict(!sender.endpoint.async_send(sender.peers.insert(dead), 1, {}).wait().status.ok(), "the send fails");
  const Peer named = sender.peers.insert(stranger.endpoint.identity());
  verdict(sender.endpoint.async_send(named, 1, {}).wait().status.ok(), "it is reached once it is named");
  return 0;
}

// addressed_sends BASE: rank 0 keeps sending each rank of the upper half BASE plus that rank's number.
SENNIT_PROGRAM(addressed_sends) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  const int base = std::atoi(argv[1]);
  try {
    Job job = Job::join();
    const int half = job.size() / 2;
    if (job.rank() >= half) printf("pid %d %d\n", base + job.rank(), getpid());
    for (int meant = 0; job.rank() != 0;) {
      if (job.endpoint().async_receive(kAnyPeer, 1, bytes_of(meant)).wait().status.ok())
        verdict(meant == base + job.rank(), "the message was meant for this process");
    }
    for (std::vector<bool> pending(job.size());; std::this_thread::sleep_for(200ms)) {
      for (int rank = half; rank < job.size(); ++rank) {
        const int meant = base + rank;
        if (!pending[rank]) job.endpoint().send(Peer(rank), 1, bytes_of(meant), {.copy = true}).check();
        pending[rank] = true;
      }
      while (const auto end = job.queue().next(10ms)) pending[static_cast<int>(end->peer)] = false;
    }
  } catch (const Error& error) {
    verdict(false, error.what());
    return 1;
  }
}

// Team 0 serves. Each other team asks it once and crashes, and is answered only when the next one has asked.
SENNIT_PROGRAM(slow_server) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join({.survive = true, .team_size = 1});
  Endpoint& wide = job.wide_endpoint();
  if (job.team() != 0) {
    const Peer server = job.teams().front().peers.front();
    wide.async_send(server, 1, {}).wait().check();
    verdict(!wide.async_receive(server, 2, {}).wait(30ms).status.ok(), "no answer for another team comes");
    std::raise(SIGKILL);
  }
  for (Peer last = kUnlistedPeer;;) {
    const Peer asker = wide.async_receive(kAnyPeer, 1, {}).wait().check().peer;
    if (asker == kUnlistedPeer || asker == last) verdict(false, "each team has a number of its own");
    (void)wide.send(std::exchange(last, asker), 2, {});
  }
}

// Rank 0 frees the number of rank 1, which an endpoint outside the job then gets.
SENNIT_PROGRAM(service_at_freed_number) {
  Job job = Job::join();
  if (job.rank() == 0) {
    Node service(job.settings());
    service.endpoint.receive(kAnyPeer, 1, {}).check();
    job.peers().remove(Peer(1)).check();
    const Peer peer = job.peers().insert(service.endpoint.address());
    verdict(peer == Peer(1) && job.endpoint().async_send(peer, 1, {}).wait().status.ok(), "the service is reached");
  }
  job.barrier();
  return 0;
}
