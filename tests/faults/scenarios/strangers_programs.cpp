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
// Prints the rank, its address and the span of time of each join, and of each send that has been pending for 11 s.
SENNIT_PROGRAM(addressed_sends) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  const int base = std::atoi(argv[1]);
  const auto seconds = [] { return std::chrono::system_clock::now().time_since_epoch() / 1.0s; };
  try {
    const auto began = seconds();
    Job job = Job::join();
    const int half = job.size() / 2;
    if (job.rank() >= half) {
      printf("join %d %s %.3Lf %.3Lf\n", base + job.rank(), job.endpoint().address().to_string().c_str(), began,
             seconds());
      printf("pid %d %d\n", base + job.rank(), getpid());
    }
    for (int meant = 0; job.rank() != 0;) {
      if (job.endpoint().async_receive(kAnyPeer, 1, bytes_of(meant)).wait().status.ok())
        verdict(meant == base + job.rank(), "the message was meant for this process");
    }
    for (std::vector<std::optional<long double>> posted(job.size());; std::this_thread::sleep_for(200ms)) {
      for (int rank = half; rank < job.size(); ++rank) {
        const int meant = base + rank;
        if (const auto since = posted[rank]) {
          if (seconds() - *since > 11)
            printf("slow %d %s %.3Lf %.3Lf\n", meant, job.peers().address_of(Peer(rank)).value().to_string().c_str(),
                   *since, seconds());
          continue;
        }
        job.endpoint().send(Peer(rank), 1, bytes_of(meant), {.copy = true}).check();
        posted[rank] = seconds();
      }
      while (const auto end = job.queue().next(10ms)) posted[static_cast<int>(end->peer)].reset();
    }
  } catch (const Error& error) {
    verdict(false, error.what());
    return 1;
  }
}

// The upper half of the ranks take one message each and crash. Rank 0 keeps sending to them.
SENNIT_PROGRAM(offers_to_the_dead) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join();
  Endpoint& endpoint = job.endpoint();
  const int half = job.size() / 2;
  if (job.rank() >= half) endpoint.async_receive(Peer(0), 1, {}).wait().check();
  for (int rank = half; job.rank() == 0 && rank < job.size(); ++rank)
    endpoint.async_send(Peer(rank), 1, {}).wait().check();
  job.barrier();
  if (job.rank() >= half) std::raise(SIGKILL);
  std::this_thread::sleep_for(1s);
  while (job.rank() == 0 && access("over", F_OK) != 0) {
    for (int rank = half; rank < job.size(); ++rank) endpoint.send(Peer(rank), 1, {}).check();
    while (const auto end = job.queue().next(500ms)) verdict(!end->status.ok(), "a send to a dead rank fails");
  }
  _exit(0);
}

// Nobody in this job sends anything.
SENNIT_PROGRAM(expects_nothing) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join();
  job.endpoint().receive(kAnyPeer, 1, {}).check();
  puts("joined");
  while (access("over", F_OK) != 0) {
    if (const auto got = job.queue().next(200ms); got && got->status.ok()) verdict(false, "no message comes");
  }
  return 0;
}

// prompt_servers MS: teams 0 and 1 answer requests. Each later team asks once, so long after joining, and crashes.
SENNIT_PROGRAM(prompt_servers) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join({.survive = true, .team_size = 1});
  Endpoint& wide = job.wide_endpoint();
  if (job.team() >= 2) {
    std::this_thread::sleep_for(std::atoi(argv[1]) * 1ms);
    const Peer server = job.teams()[job.team() % 2].peers.front();
    wide.async_send(server, 1, {}).wait().check();
    (void)wide.async_receive(server, 2, {}).wait(2s);
    std::this_thread::sleep_for(20ms);
    std::raise(SIGKILL);
  }
  while (true) {
    const Peer asker = wide.async_receive(kAnyPeer, 1, {}).wait().check().peer;
    verdict(wide.inject(asker, 2, {}).ok(), "a request names its sender");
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
