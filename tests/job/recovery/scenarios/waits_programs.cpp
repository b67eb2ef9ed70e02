#include <err.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <future>
#include <mutex>
#include <sennit/sennit.hpp>
#include <thread>

#include "scenario/program.hpp"

using namespace sennit;

namespace {

void await_file(const char* name) {
  while (!std::filesystem::exists(name)) usleep(10'000);
}

}  // namespace

// Rank 2 crashes in its first two lives, the second of which joins once the file `go` exists.
SENNIT_PROGRAM(crashes_twice) {
  const char* const restarts = std::getenv("SENNIT_JOB_RESTARTS");
  const int life = restarts != nullptr ? std::stoi(restarts) : 0;
  if (life == 1) await_file("go");
  Job job = Job::join();
  while (true) {
    try {
      job.barrier();
      if (job.rank() == 2 && life < 2) std::raise(SIGKILL);
      return job.barrier(), 0;
    } catch (const PeerFailed&) {
      dprintf(STDOUT_FILENO, "pid %d %d\n", job.rank(), getpid());
      const Recovery recovery = job.recover();
      dprintf(STDOUT_FILENO, "rank %d: %zu lost in epoch %u\n", job.rank(), recovery.lost.size(), job.epoch());
      if (life == 1) usleep(400'000), std::raise(SIGKILL);
    }
  }
}

// Each rank holds a lock that its running reduction needs, and revokes the epoch.
SENNIT_PROGRAM(revokes_under_lock) {
  Job job = Job::join({.survive = true});
  std::mutex mutex;
  std::vector<int> values(4);
  Request sum;
  const std::scoped_lock held(mutex);
  sum = job.world().async_all_reduce(values, values, Reduction::of<int>([&](int one, int other) {
                                       const std::scoped_lock needed(mutex);
                                       return one + other;
                                     }));
  sleep(1);
  return job.revoke(), 0;
}

// A signal's handler holds up the thread of rank 1 that leads a wait, while rank 0 reads its region.
SENNIT_PROGRAM(stopped_waiter) {
  Job job = Job::join();
  const MemoryRegion region = job.domain().allocate(8);
  const RemoteAddress source = job.all_gather(region.remote())[1];
  if (job.rank() == 1) {
    std::signal(SIGALRM, [](int) { sleep(14); });
    alarm(1);
    return job.queue().next(std::chrono::seconds(5)), 0;
  }
  sleep(2);
  long value = 0;
  return job.endpoint().async_read(Peer(1), source, bytes_of(value)).wait().status.ok() ? 0 : 1;
}

// An exception closes a region of rank 1, which lives on. An endpoint of the program's own writes to it, and outlasts
// the recovery.
SENNIT_PROGRAM(fence_after_recovery) {
  Job job = Job::join({.survive = std::string(argv[1]) == "survive"});
  const auto other = Peer(1 - job.rank());
  AddressVector peers(job.domain());
  CompletionQueue queue(job.domain());
  Endpoint own(job.domain(), peers, queue);
  for (const Address& address : job.all_gather(own.address())) peers.insert(address);
  std::array<long, 1> word{};
  RemoteAddress target;
  try {
    const MemoryRegion region(job.domain(), word);
    target = job.all_gather(region.remote())[1];
    if (job.rank() == 1) throw std::range_error("the program's own");
  } catch (const std::range_error&) {
    std::ofstream("closed").close();
  }
  try {
    await_file("closed");
    if (job.rank() == 0) own.async_write(other, target, word).wait().status.check();
    job.barrier();
    return 2;
  } catch (const PeerFailed&) {
    job.recover();
  }
  Request last = job.rank() == 0 ? own.async_send(other, 1, word, {.fence = true}) : own.async_receive(other, 1, word);
  last.wait().status.check();
  job.barrier();
  return 0;
}

// dead_memory heap|stack|libc. Rank 0 reads a region of rank 1 during its exit. With `heap` that is lent memory, which
// a handler has freed. The other two are exits of which the library does not know yet, and the region owns its memory.
SENNIT_PROGRAM(dead_memory) {
  static Job& job = *new Job(Job::join());
  static const bool is_heap = std::string(argv[1]) == "heap";
  static auto* const heap = new std::array<long, 8>{};
  std::array<long, 8> got{};
  static MemoryRegion& region =
      *new MemoryRegion(is_heap ? MemoryRegion(job.domain(), *heap) : job.domain().allocate(sizeof got));
  if (!is_heap) std::ranges::fill(region.as<long>(), 42);
  const RemoteAddress source = job.all_gather(region.remote())[1];
  if (job.rank() == 0) {
    await_file("gone");
    const Status status = job.endpoint().async_read(Peer(1), source, got).wait().status;
    return std::ofstream("read").close(),
           (is_heap ? status == Errc::revoked : !status.ok() || got.back() == 42) ? 0 : 1;
  }
  static constexpr auto linger = [] {
    delete heap;
    std::ofstream("gone").close();
    while (is_heap && !std::filesystem::exists("read")) job.domain().progress();
    await_file("read");
  };
  if (is_heap) return std::atexit(linger);
  if (std::string(argv[1]) == "libc") std::thread([] { errx(std::atexit(linger), "leaving"); }).join();
  thread_local const std::shared_ptr<void> younger_than_librarys(nullptr, [](void*) { linger(); });
  return 0;
}

// finishes_in_epoch NUMBER [SECONDS_TO_JOIN]. It makes barriers until then.
SENNIT_PROGRAM(finishes_in_epoch) {
  Job job = Job::join(
      {.timeout = argc > 2 ? std::chrono::seconds(std::stoi(argv[2])) : JoinOptions().timeout, .survive = true});
  for (dprintf(STDOUT_FILENO, "joined\n");; job.recover()) {
    try {
      while (job.epoch() < std::stoul(argv[1])) job.barrier(), usleep(20'000);
      job.finish();
      return std::puts("finished"), 0;
    } catch (const PeerFailed&) {
      dprintf(STDOUT_FILENO, "told\n");
    }
  }
}
