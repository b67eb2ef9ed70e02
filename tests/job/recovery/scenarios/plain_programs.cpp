// A job without `survive` that saves, and reads rank 2's region. At step 3 rank 2 fails, once:
// plain_saver kill | on_wait | memory | region | lives | stops | stale. In the last three it catches its error.
// After the `bad_alloc`, that rank goes on without saving in `lives`, and exits at once in `stops`. `stale` is
// `region`, caught. With a second argument the ranks call `refresh`, and not `recover`.
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <fstream>
#include <sennit/sennit.hpp>
#include <thread>

#include "scenario/program.hpp"

namespace {

void save_too_much(sennit::Checkpoint& checkpoint) {
  constexpr std::size_t kBytes = std::size_t{1} << 29;
  void* const memory = mmap(nullptr, kBytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  rlim_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  const rlimit limit{pages * getpagesize() + kBytes / 2, RLIM_INFINITY};
  setrlimit(RLIMIT_AS, &limit);
  const std::span huge(static_cast<std::byte*>(memory), kBytes);
  checkpoint.save({{"huge", huge}});
}

void read_leaving_rank(sennit::Job& job, bool fails) {
  std::vector<char> field(8), copy(8);
  struct Slow {
    ~Slow() { usleep(200000); }
  } const other_cleanup;
  const sennit::MemoryRegion region(job.domain(), field);
  const auto fields = job.all_gather(region.remote());
  if (fails) throw std::runtime_error("the computation has failed on this rank");
  for (int i = 0; i < 20; ++i, usleep(10000)) {
    job.endpoint().read(sennit::Peer(2), fields[2], copy).check();
    job.queue().next()->check();
  }
  job.barrier();
}

}  // namespace

SENNIT_PROGRAM(plain_saver) try {
  const std::string fault = argv[1];
  sennit::Job job = sennit::Job::join();
  sennit::Checkpoint checkpoint(job);
  int step = 0;
  const sennit::NamedBuffers state{{"step", step}};
  while (true) {
    try {
      if (!checkpoint.restore(state) && job.epoch() != 0) throw std::runtime_error("nothing was restored");
      while (step < 6) {
        const bool is_time = ++step == 3 && job.epoch() == 0, fails = is_time && job.rank() == 2;
        if (is_time && fault == "region") read_leaving_rank(job, fails);
        if (is_time && fault == "stale") {
          try {
            read_leaving_rank(job, fails);
          } catch (const sennit::PeerFailed&) {
            throw;
          } catch (const std::exception&) {
            break;
          }
        }
        if (is_time && !fails) usleep(500000);
        if (fails && fault == "kill") std::raise(SIGKILL);
        if (fails && fault == "on_wait") checkpoint.save(state, [] { throw std::runtime_error("interrupted"); });
        try {
          if (fails) save_too_much(checkpoint);
          checkpoint.save(state);
        } catch (const sennit::PeerFailed&) {
          throw;
        } catch (const std::exception&) {
          if (fault == "stops") return std::puts("stopped"), 0;
          if (fault != "lives") throw;
          break;
        }
      }
      job.barrier();
      std::printf("finished at step %d in epoch %u\n", step, job.epoch());
      return 0;
    } catch (const sennit::PeerFailed&) {
      if (argc == 2) job.recover();
      while (argc > 2 && job.refresh().empty()) usleep(10000);
    }
  }
} catch (const std::exception& error) {
  std::printf("rank %s ends: %s\n", getenv("SENNIT_JOB_RANK"), error.what());
  return 1;
}

// A master meets a closed region, and then waits long for a result while it polls `refresh`. That must not recover.
SENNIT_PROGRAM(idle_master) {
  sennit::Job job = sennit::Job::join();
  std::jthread poller;
  if (job.rank() == 0 && std::string(argv[1]) == "own_thread") {
    poller = std::jthread([&job](const std::stop_token& stop) {
      for (; !stop.stop_requested(); usleep(10000)) job.refresh();
    });
    usleep(300000);
  }
  std::vector<char> field(8);
  sennit::RemoteAddress theirs;
  try {
    const sennit::MemoryRegion region(job.domain(), field);
    theirs = job.all_gather(region.remote())[1];
    throw std::runtime_error("a task has failed");
  } catch (const std::runtime_error&) {
    job.barrier();
  }
  if (job.rank() == 0) {
    job.endpoint().read(sennit::Peer(1), theirs, field).check();
    if (job.queue().next()->status != sennit::Errc::revoked) return 1;
    job.endpoint().receive(sennit::Peer(1), 1, field).check();
    while (!job.queue().next(std::chrono::milliseconds(10))) {
      if (!poller.joinable()) job.refresh();
    }
  } else {
    usleep(2500000);
    job.endpoint().async_send(sennit::Peer(0), 1, field).wait().check();
  }
  poller = {};
  job.barrier();
  std::printf("finished in epoch %u\n", job.epoch());
  return 0;
}

// A group of one gives its own values after a revocation, or fails. It never leaves its output as it was.
SENNIT_PROGRAM(lone_group) {
  sennit::Job job = sennit::Job::join({.survive = true});
  sennit::Group alone = job.world().subgroup(std::vector{job.rank()}, 1);
  job.revoke();
  try {
    std::puts(alone.all_reduce(7, sennit::ReduceOp::sum) == 7 ? "right" : "wrong");
  } catch (const sennit::PeerFailed&) {
    std::puts("right");
  }
  job.recover();
  job.finish();
  return 0;
}
