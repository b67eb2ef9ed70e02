// One rank of a test job. Its first argument names what the job does; it prints "ok RANK of SIZE" if that worked.
#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <map>
#include <sennit/sennit.hpp>
#include <thread>

#include "rank_support.hpp"

using namespace sennit;
using namespace sennit::test;
using namespace std::chrono_literals;

namespace {

/// Every address is right, and the collectives leave a wildcard receive and the queue alone.
void ring(Job& job) {
  int got = -1;
  const int rank = job.rank();
  job.endpoint().receive(kAnyPeer, 0, bytes_of(got), {.ignore = ~Tag{0}}).check();
  job.barrier();
  const auto addresses = job.all_gather(job.endpoint().address());
  for (int r = 0; r < job.size(); ++r) require(job.peers().address_of(Peer(r)) == addresses[r], "an address");
  require(!job.queue().next(0s), "a collective disturbed the queue");
  job.barrier();
  job.endpoint().send(Peer((rank + 1) % job.size()), 7, bytes_of(rank)).check();
  job.queue().next()->check();
  job.queue().next()->check();
  require(got == (rank + job.size() - 1) % job.size(), "the neighbour's message");
}

/// Ranks near the root of the tree send to leaves that do not have the roster yet.
void send_at_once(Job& job) {
  const auto opposite = Peer(job.size() - 1 - job.rank());
  job.endpoint().send(opposite, 0, {}).check();
  job.endpoint().receive(kAnyPeer, 0, {}).check();
  for (int i = 0; i < 2; ++i) require(job.queue().next()->check().peer == opposite, "the peer in a completion");
}

/// Over datagrams, the first message between two ranks waits for no handshake.
void introduce(Job& job) {
  job.barrier();
  const bool sends = job.rank() % 2 == 0;
  const auto partner = Peer(job.rank() ^ 1);
  (sends ? job.endpoint().send(partner, 0, {}) : job.endpoint().receive(kAnyPeer, 0, {})).check();
  job.queue().next()->check();
  require(job.endpoint().statistics().introductions == (sends ? 1 : 0), "the number of introductions");
}

void gather(Job& job) {
  for (const std::size_t size : {0, 1, 100, 300'000, 3}) {
    const auto all = job.all_gather_bytes(std::vector(size, std::byte(job.rank())));
    require(all.size() == size * job.size(), "the size gathered");
    for (std::size_t i = 0; i < all.size(); ++i) require(all[i] == std::byte(i / size), "a byte gathered");
  }
}

void gather_unevenly(Job& job) { job.all_gather_bytes(std::vector(job.rank() == 1 ? 3 : 4, std::byte{})); }

bool is_victim(const Job& job) { return job.rank() == number_in("VICTIM", 1); }

void die(Job& job) {
  job.barrier();
  if (is_victim(job)) std::raise(SIGKILL);
  job.barrier();
}

/// The victim dies once. The others see the barrier fail, and wait until it is back.
void restart(Job& job) {
  if (number_in("SENNIT_JOB_RESTARTS", 0) > 0) return ring(job);
  const auto victim = Peer(number_in("VICTIM", 1));
  const auto old_address = job.peers().address_of(victim);
  try {
    die(job);
    require(false, "the barrier passed without a rank");
  } catch (const Error&) {
    while (job.refresh().empty()) std::this_thread::sleep_for(50ms);
  }
  fmt::print("{} address\n", job.peers().address_of(victim) == old_address ? "same" : "new");
  ring(job);
}

/// Rank 1 restarts again and again, while rank 0 refreshes on two threads and calls a collective on a third.
void restart_under_threads(Job& job) {
  if (job.rank() == 1 && job.epoch() < 40) {
    std::this_thread::sleep_for(10ms);
    std::raise(SIGKILL);
  }
  const auto refresh = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) job.refresh();
  };
  for (const std::jthread first(refresh), second(refresh);;) {
    try {
      job.barrier();
      break;
    } catch (const PeerFailed&) {
      continue;
    }
  }
  job.barrier();  // Rank 0 may hold the bootstrap server, and so must outlast the other's calls of `refresh`.
}

/// Says when all have joined, and goes on when a file appears.
void pause_for_file(Job& job) {
  job.barrier();
  if (job.rank() == 0) fmt::print(stderr, "joined\n");
  while (access(std::getenv("GO_FILE"), F_OK) != 0) std::this_thread::sleep_for(20ms);
  ring(job);
}

/// The signal ends the process if any other thread takes it.
void await_signal(Job& job) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  kill(getpid(), SIGUSR1);
  job.barrier();
  require(sigwaitinfo(&signals, nullptr) == SIGUSR1, "the signal");
}

}  // namespace

int main(int, char** argv) try {
  const std::map<std::string, void (*)(Job&)> scenarios{{"ring", ring},
                                                        {"hasty", send_at_once},
                                                        {"gather", gather},
                                                        {"uneven", gather_unevenly},
                                                        {"die", die},
                                                        {"restart", restart},
                                                        {"threads", restart_under_threads},
                                                        {"pause", pause_for_file},
                                                        {"signal", await_signal},
                                                        {"introduce", introduce}};
  Job job = Job::join({.timeout = std::chrono::seconds(number_in("JOIN_SECONDS", 120))});
  scenarios.at(argv[1])(job);
  fmt::print("ok {} of {}\n", job.rank(), job.size());
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 3;
}
