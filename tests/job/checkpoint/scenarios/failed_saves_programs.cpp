#include <utility>

#include "scenario/parts.hpp"

using namespace scenario;

// A surviving job that saves while it computes, as checkpoints.md describes. At step 10 rank 2 fails, once:
// its computation throws (`throw`), it is killed at the same place (`kill`), or it cannot allocate its copies
// (`memory`).
SENNIT_PROGRAM(failing_saver) try {
  const std::string fault = argv[1];
  Job job = Job::join({.survive = true});
  Checkpoint checkpoint(job);
  int step = 0;
  std::vector<char> field;
  const NamedBuffers state{{"step", step}, {"field", field}};
  work_and_finish(job, [&] {
    if (!checkpoint.restore(state)) step = 0;
    while (step < 20) {
      const bool fails = ++step == 10 && job.rank() == 2 && job.epoch() == 0;
      field.resize(step == 10 ? 100 << 20 : 100);
      if (const rlimit little{1 << 20, 1 << 20}; fails && fault == "memory") setrlimit(RLIMIT_AS, &little);
      checkpoint.begin_save(state);
      if (fails && fault == "throw") throw std::runtime_error("the computation has failed on this rank");
      if (fails && fault == "kill") std::raise(SIGKILL);
      checkpoint.end_save();
    }
  });
  std::puts("finished");
  return 0;
} catch (const std::exception& error) {
  std::printf("rank %s ends: %s\n", getenv("SENNIT_JOB_RANK"), error.what());
  return 1;
}

// aborted_save first|second: rank 0 comes late to a save, and for two seconds its packets are lost. Meanwhile rank 1's
// `on_wait` calls `abort`, and throws nothing.
SENNIT_PROGRAM(aborted_save) {
  Job job = Job::join({.settings = on_machine(given_rank())});
  Checkpoint checkpoint(job);
  int step = 1, bye = 0;
  if (argv[1] == std::string("second")) checkpoint.save({{"step", step}});
  job.barrier();
  const auto began = Clock::now();
  std::jthread healer;
  if (job.rank() == 0) {
    std::this_thread::sleep_for(1s);
    nft("add rule ip cut in ip daddr 127.0.0.2 drop");
    healer = std::jthread([] { std::this_thread::sleep_for(2s), nft("flush chain ip cut in"); });
  }
  bool has_aborted = false;
  try {
    checkpoint.save({{"step", step}}, [&] {
      if (job.rank() == 1 && Clock::now() - began > 2s && !std::exchange(has_aborted, true)) checkpoint.abort();
    });
  } catch (const Error& error) {
    std::fprintf(stderr, "%s\n", error.what());
  }
  if (job.rank() == 0) return job.endpoint().async_send(Peer(1), 1, bytes_of(bye)).wait(), 0;
  const auto answer = job.endpoint().async_receive(Peer(0), 1, bytes_of(bye)).wait(20s);
  std::puts(answer.status.ok() ? "rank 0's save has ended" : "rank 0 still waits in its save after 20 s");
  return 0;
}

// interrupted_save first|second: rank 1's `on_wait` takes a second, as a prompt or a handler may, and throws. Rank 0
// comes to the save meanwhile. Rank 1 then calls `abort` too, and stays.
SENNIT_PROGRAM(interrupted_save) {
  Job job = Job::join();
  Checkpoint checkpoint(job);
  int step = 1, bye = 0;
  if (argv[1] == std::string("second")) checkpoint.save({{"step", step}});
  job.barrier();
  if (job.rank() == 1) {
    try {
      checkpoint.save({{"step", step}}, [] { sleep(1), throw std::runtime_error("interrupted"); });
    } catch (const std::runtime_error&) {
      checkpoint.abort();
    }
    const auto answer = job.endpoint().async_receive(Peer(0), 1, bytes_of(bye)).wait(std::chrono::seconds(20));
    std::puts(answer.status.ok() ? "rank 0's save has ended" : "rank 0 still waits in its save after 20 s");
    return 0;
  }
  usleep(600'000);
  try {
    checkpoint.save({{"step", step}});
  } catch (const Error& error) {
    std::fprintf(stderr, "%s\n", error.what());
  }
  job.endpoint().async_send(Peer(1), 1, bytes_of(bye)).wait();
  return 0;
}

// A job without `survive`. In each step rank 1 sends to rank 0, and then all save. Rank 1 crashes once, before its
// send. The argument is how many milliseconds a rank waits between a failure and `refresh`.
SENNIT_PROGRAM(save_and_refresh) {
  Job job = Job::join();
  Checkpoint checkpoint(job);
  int step = 0, halo = 0;
  const NamedBuffers state{{"step", step}};
  while (true) {
    try {
      if (!checkpoint.restore(state)) step = 0;
      while (step < 20) {
        ++step;
        if (job.rank() == 1 && step == 10 && job.epoch() == 0) usleep(5000), std::raise(SIGKILL);
        if (job.rank() == 1) job.endpoint().send(Peer(0), 1, bytes_of(halo)).check();
        if (job.rank() == 0) job.endpoint().receive(Peer(1), 1, bytes_of(halo)).check();
        if (job.rank() <= 1) job.queue().next()->check();
        if (job.rank() > 1 && step == 10) usleep(500000);  // These compute for longer.
        checkpoint.save(state);
      }
      job.barrier();
      std::printf("rank %d finished\n", job.rank());
      return 0;
    } catch (const PeerFailed&) {
      usleep(1000 * atoi(argv[1]));
      while (job.refresh().empty()) usleep(10000);
    } catch (const Error& error) {
      std::printf("rank %d got an error that is no PeerFailed: %s\n", job.rank(), error.what());
      return 1;
    }
  }
}

// Rank 2 waits for rank 0 alone, in a group of which rank 1 was a member. Rank 0 has left that group by `refresh`.
SENNIT_PROGRAM(left_group) {
  Job job = Job::join();
  if (job.epoch() == 0) {
    Group group = job.world().split(0, 0);
    job.barrier();
    if (job.rank() == 1) usleep(200000), std::raise(SIGKILL);
    int value = 0;
    const Incoming from_root{0, bytes_of(value)};
    try {
      if (job.rank() == 2) group.exchange({}, {&from_root, 1});
    } catch (const PeerFailed& error) {
      std::printf("told: %s\n", error.what());
    }
    while (job.refresh().empty()) usleep(10000);
    job.barrier();
  } else {
    job.barrier();
  }
  return 0;
}

// Rank 1 is killed while rank 0 copies its buffers for the second save. With `thread`, a thread of rank 0
// watches for restarts by `refresh`.
SENNIT_PROGRAM(refresh_amid_save) {
  Job job = Job::join();
  Checkpoint checkpoint(job);
  int step = 0;
  std::vector<char> field(job.rank() == 0 ? 600'000'000 : 1, 1);
  if (job.epoch() == 0) {
    step = 1;
    checkpoint.save({{"step", step}});
    job.barrier();
    std::jthread watcher;
    if (job.rank() == 0 && argv[1] == std::string("thread")) {
      watcher = std::jthread([&] {
        while (job.refresh().empty()) std::this_thread::sleep_for(10ms);
      });
    }
    step = 2;
    if (job.rank() == 1) {
      checkpoint.begin_save({{"step", step}});
      std::raise(SIGKILL);
    }
    try {
      const auto version = checkpoint.save({{"step", step}, {"field", field}});
      std::printf("rank %d: the save of step 2 returned (%d)\n", job.rank(), static_cast<int>(version));
    } catch (const PeerFailed&) {
      std::printf("rank %d: the save of step 2 threw\n", job.rank());
    }
    if (watcher.joinable()) watcher.join();
    while (job.epoch() == 0 && job.refresh().empty()) std::this_thread::sleep_for(10ms);
  }
  if (!checkpoint.restore({{"step", step}})) return 1;
  std::printf("rank %d: restored step %d\n", job.rank(), step);
  job.barrier();
  return 0;
}

// A job without `survive` that saves while it computes. At step 3 rank 2 fails, once, by `throw`, `return` or `kill`.
SENNIT_PROGRAM(failing_plain_saver) try {
  const std::string fault = argv[1];
  Job job = Job::join();
  Checkpoint checkpoint(job);
  int step = 0;
  const NamedBuffers state{{"step", step}};
  while (true) {
    try {
      if (!checkpoint.restore(state) && job.epoch() != 0) throw std::runtime_error("nothing was restored");
      while (step < 6) {
        ++step;
        checkpoint.begin_save(state);
        if (step == 3 && job.rank() == 2 && job.epoch() == 0) {
          if (fault == "throw") throw std::runtime_error("the computation has failed on this rank");
          if (fault == "return") return 1;
          std::raise(SIGKILL);
        }
        checkpoint.end_save();
      }
      job.barrier();
      std::puts("finished");
      return 0;
    } catch (const PeerFailed&) {
      while (job.refresh().empty()) usleep(10000);
    }
  }
  return 0;
} catch (const std::exception& error) {
  std::printf("rank %s ends: %s\n", getenv("SENNIT_JOB_RANK"), error.what());
  return 1;
}
