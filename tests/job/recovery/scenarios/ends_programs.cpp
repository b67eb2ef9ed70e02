#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <sennit/sennit.hpp>
#include <thread>

#include "scenario/program.hpp"

using namespace sennit;
using namespace std::chrono_literals;

namespace {

/// Prints a line at once, with the time of day in seconds at its end.
void say(const std::string& text) {
  const std::chrono::duration<double> time = std::chrono::system_clock::now().time_since_epoch();
  dprintf(STDOUT_FILENO, "%s %.3f\n", text.c_str(), time.count());
}

int report(const Error& error) { return say("has " + std::string(name(error.code()))), 1; }

}  // namespace

// leaving_rank KIND WAY before|after STATUS. Rank 1 of team 0 leaves once, before the job's end or after it. Meanwhile
// the others read its region or, in an elastic job and in teams, receive from any peer.
SENNIT_PROGRAM(leaving_rank) try {
  const std::string kind = argv[1], way = argv[2], moment = argv[3];
  const auto leave = [&, status = std::stoi(argv[4])] {
    say("leaves");
    if (way == "throw") throw std::runtime_error("cannot open the input");
    if (way == "exit") std::exit(status);
    if (way == "_exit") _exit(status);
    return status;
  };
  Job job = Job::join(
      {.survive = kind != "plain", .first_size = kind == "elastic" ? 4 : 0, .team_size = kind == "teams" ? 2 : 0});
  Checkpoint checkpoint(job);
  const bool leaves = job.team() == 0 && job.rank() == 1 && job.epoch() == 0;
  const std::shared_ptr<void> cleanup(nullptr, [&](void*) {
    if (leaves && way == "polls") job.queue().next(1s);
    if (leaves && way == "waits") job.queue().next(30s);
    if (leaves && way == "barrier") (void)job.world().async_barrier().wait();
    if (leaves && way == "slow_return") sleep(6);
  });
  const MemoryRegion region = job.domain().allocate(64 << 20);
  for (int saved = 0, value = 0;; job.recover()) {
    try {
      if (!checkpoint.restore({{"saved", saved}}) && job.epoch() == 0) checkpoint.save({{"saved", saved = 7}});
      const RemoteAddress source = job.all_gather(region.remote())[1];
      job.barrier();
      if (leaves && moment == "before") return usleep(200'000), leave();
      while (job.team() == 0 && job.epoch() == 0 && moment == "before") {
        const bool reads = kind == "plain" || kind == "surviving";
        Request request = reads ? job.endpoint().async_read(Peer(1), source, bytes_of(value))
                                : job.endpoint().async_receive(kAnyPeer, 0, bytes_of(value));
        if (const Completion completion = request.wait(); !completion.status.ok()) say("told"), completion.check();
      }
      kind == "plain" ? job.barrier() : job.finish();
      say("finished with " + std::to_string(saved));
      return leaves ? leave() : 0;
    } catch (const PeerFailed&) {
      continue;
    }
  }
} catch (const Error& error) {
  return report(error);
} catch (const std::runtime_error&) {
  return std::stoi(argv[4]);
}

// early_worker STATUS any_peer|counter|computes. Worker 1 returns at once, without `finish`, and has given its result
// only if its status is 0. Worker 2 then takes 7 s for its own. Rank 0 waits for both, or for neither.
SENNIT_PROGRAM(early_worker) try {
  const int status = std::stoi(argv[1]);
  const std::string waits = argv[2];
  std::optional<Job> job = Job::join({.survive = true});
  const int rank = job->rank();
  {
    Counter writes(job->domain());
    const MemoryRegion results = job->domain().allocate(64, {.write_counter = &writes});
    const RemoteAddress target = job->all_gather(results.remote())[0];
    long result = 0;
    Endpoint& endpoint = job->endpoint();
    if (rank == 1 && status != 0) return say("leaves"), status;
    if (rank == 2 && status == 0) sleep(7), say("has computed");
    if (waits == "counter") {
      rank == 0 ? writes.wait(2).check() : void(endpoint.async_write(Peer(0), target, bytes_of(result)).wait().check());
    } else if (waits == "any_peer" && rank != 0) {
      endpoint.async_send(Peer(0), 0, bytes_of(result)).wait().check();
    } else if (waits == "any_peer") {
      for (int left = 2; left > 0; --left) endpoint.async_receive(kAnyPeer, 0, bytes_of(result)).wait().check();
    }
  }
  if (rank != 1) job->finish();
  job.reset();
  return say("finished"), 0;
} catch (const PeerFailed&) {
  return say("told"), 0;
}

// Rank 1 dies in its last computation, while the others leave `finish` to the destructor.
SENNIT_PROGRAM(dies_last) {
  Job job = Job::join({.survive = true});
  job.barrier();
  if (job.rank() == 2) sleep(2);
  if (job.rank() == 1 && argc > 1) sleep(1), std::raise(SIGKILL);
  return 0;
}

// stale_key plain|survive barrier|computes|throws. Rank 0 reads a region that the live rank 1 has closed.
SENNIT_PROGRAM(stale_key) {
  const std::string then = argv[2];
  Job job = Job::join({.survive = std::string(argv[1]) == "survive"});
  for (; job.epoch() < 4; job.recover()) {
    try {
      RemoteAddress stale;
      try {
        const MemoryRegion region = job.domain().allocate(8);
        stale = job.all_gather(region.remote())[1];
        if (then == "throws") throw std::range_error("the table is full");
      } catch (const std::range_error&) {
        say("goes on");
      }
      const std::string answered = "answered" + std::to_string(job.epoch()), closed = "closed" + answered;
      if (then != "computes") job.barrier();
      if (job.rank() == 1) std::ofstream(closed).close();
      while (then == "computes" && !std::filesystem::exists(job.rank() == 0 ? closed : answered)) usleep(10'000);
      if (long value = 0; job.rank() == 0) {
        const Status status = job.endpoint().async_read(Peer(1), stale, bytes_of(value)).wait().status;
        std::ofstream(answered).close();
        if (is_peer_failure(status.code())) continue;
        say(std::string(name(status.code())) + " in epoch " + std::to_string(job.epoch()));
      }
      return job.barrier(), 0;
    } catch (const PeerFailed&) {
      continue;
    }
  }
  return 1;
}

// shared_error data_lost|invalid_argument. Both holders of a part crash, or one rank gives another size.
SENNIT_PROGRAM(shared_error) try {
  const bool loses_data = std::string(argv[1]) == "data_lost";
  Job job = Job::join({.survive = true});
  Checkpoint checkpoint(job);
  std::vector<int> values(job.rank() == 11 ? 3 : 2);
  try {
    checkpoint.save({{"values", values}});
    std::this_thread::sleep_for(300ms);
    if (loses_data && job.rank() % 6 == 1) std::raise(SIGKILL);
    job.barrier();
  } catch (const PeerFailed&) {
    job.recover({.wait_for_replacements = 0s});
  }
  for (std::this_thread::sleep_for(300ms);; job.recover()) {
    try {
      if (loses_data) (void)checkpoint.restore({{"values", values}});
      if (job.rank() < 4) std::this_thread::sleep_for(100ms);
      return job.world().all_reduce(values, values), 2;
    } catch (const PeerFailed& failure) {
      say(std::string("recovers from: ") + failure.what());
    }
  }
} catch (const Error& error) {
  return report(error);
}

// outlives_outsider own|job request|counter|queue. A receive of rank 0 fails, on an endpoint of its own or on the
// job's, because of a peer that is no rank. Then rank 1 dies, and rank 0 leaves `finish` to the destructor.
SENNIT_PROGRAM(outlives_outsider) {
  const std::string route = argv[2];
  Job job = Job::join({.survive = true});
  if (job.rank() == 0) {
    AddressVector own_peers(job.domain()), its_peers(job.domain());
    CompletionQueue its_queue(job.domain());
    Counter counter(job.domain());
    Endpoint own(job.domain(), own_peers, job.queue()), outsider(job.domain(), its_peers, its_queue);
    const bool uses_own = std::string(argv[1]) == "own";
    Endpoint& endpoint = uses_own ? own : job.endpoint();
    const Peer peer = (uses_own ? own_peers : job.peers()).insert(outsider.address());
    long word = 0;
    outsider.inject(its_peers.insert(endpoint.address()), 0, bytes_of(word)).check();
    endpoint.async_receive(peer, 0, bytes_of(word)).wait().check();
    Request request;
    if (route == "queue") endpoint.receive(peer, 0, bytes_of(word)).check();
    if (route != "queue") request = endpoint.async_receive(peer, 0, bytes_of(word), {.counter = &counter});
    outsider.close();
    const Status status = route == "queue"     ? job.queue().next().value().status
                          : route == "counter" ? counter.wait(1)
                                               : request.wait().status;
    if (is_peer_failure(status.code())) say("told");
  }
  job.barrier();
  if (job.rank() == 0) std::ofstream("done").close();
  while (!std::filesystem::exists("done")) usleep(10'000);
  return job.rank() == 1 ? std::raise(SIGKILL) : 0;
}

// outlives_other_team tells|silent. Of three teams, the last dies early, which a receive on the wide endpoint may tell.
// Later rank 1 of team 0 dies in its last computation, while the others leave `finish` to the destructor.
SENNIT_PROGRAM(outlives_other_team) {
  Job job = Job::join({.survive = true, .team_size = 2});
  const auto die = [] {
    std::this_thread::sleep_for(2s);
    (void)std::raise(SIGKILL);
  };
  const Peer doomed = job.teams().at(2).peers.at(0);
  if (job.team() == 2) die();
  long result = 0;
  if (std::string(argv[1]) == "tells") (void)job.wide_endpoint().async_receive(doomed, 0, bytes_of(result)).wait();
  for (auto teams = job.teams(); teams.size() == 3 && !teams[2].peers.empty(); teams = job.teams())
    std::this_thread::sleep_for(10ms);
  job.barrier();
  if (job.team() == 0 && job.rank() == 1) die();
  return 0;
}
