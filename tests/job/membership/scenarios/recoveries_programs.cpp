#include "scenario/parts.hpp"

using namespace scenario;

// A surviving job whose ranks read each other's tiles. At step 10 rank 2 fails, once, with nothing of its own pending:
// tile_reader throw | return | exit | kill
SENNIT_PROGRAM(tile_reader) try {
  const std::string fault = argv[1];
  Job job = Job::join({.survive = true});
  Checkpoint checkpoint(job);
  int step = 0;
  std::vector<char> field(10 << 20), tile(4096);
  const MemoryRegion region(job.domain(), field);
  const NamedBuffers state{{"step", step}, {"field", field}};
  while (true) {
    try {
      if (!checkpoint.restore(state)) step = 0;
      const std::vector<RemoteAddress> fields = job.all_gather(region.remote());
      while (step < 20) {
        ++step;
        for (int i = 0; i < 400; ++i) {
          if (step == 10 && i == 100 && job.rank() == 2 && job.epoch() == 0) {
            if (fault == "throw") throw std::runtime_error("the computation has failed on this rank");
            if (fault == "return") return 1;
            if (fault == "exit") std::exit(1);
            std::raise(SIGKILL);
          }
          const int owner = i % job.size();
          job.endpoint().read(Peer(owner), fields[owner], tile).check();
          job.queue().next()->check();
        }
        checkpoint.save(state);
      }
      job.finish();
      std::puts("finished");
      return 0;
    } catch (const PeerFailed&) {
      job.recover();
    }
  }
} catch (const std::exception& error) {
  std::printf("rank %s ends: %s\n", getenv("SENNIT_JOB_RANK"), error.what());
  return 1;
}

// Rank 2 of a surviving job throws once: after a collective, or with an inject that nobody receives.
// It prints how many seconds its job took to go.
SENNIT_PROGRAM(throwing_rank) try {
  std::vector<int> in(100'000), out(in.size());
  Job job = Job::join({.survive = true});
  work_and_finish(job, [&] {
    for (int step = 0; step < 20; ++step) {
      if (step == 10 && job.rank() == 2 && job.epoch() == 0) {
        if (argv[1] == std::string("inject")) job.endpoint().inject(Peer(0), 1, bytes_of(step)).check();
        throw Clock::now();
      }
      job.world().all_reduce(in, out);
    }
  });
  std::puts("finished");
  return 0;
} catch (Clock::time_point thrown) {
  std::printf("left in %d s\n", int((Clock::now() - thrown) / std::chrono::seconds(1)));
  return 1;
}

// long_step SECONDS CRASH. The tutorial's program, whose second step computes for so long. Rank 1 may crash as that
// begins.
SENNIT_PROGRAM(long_step) {
  Job job = Job::join({.survive = true});
  Checkpoint checkpoint(job);
  int step = 0;
  work_and_finish(job, [&] {
    if (!checkpoint.restore({{"step", step}})) step = 0;
    while (step < 3) {
      if (job.epoch() == 0 && step == 1) {
        std::this_thread::sleep_for(std::chrono::seconds(1));
        if (job.rank() == 1 && std::atoi(argv[2]) != 0) std::raise(SIGKILL);
        std::this_thread::sleep_for(std::chrono::seconds(std::atoi(argv[1])));
      }
      ++step;
      checkpoint.save({{"step", step}});
    }
  });
  std::printf("rank %d has finished\n", job.rank());
  return 0;
}

// last_tag TAG BYTES: in each round rank 1 sends a message that rank 0 never receives. Rank 2 is killed, and rank 0
// reads its queue.
SENNIT_PROGRAM(last_tag) {
  Job job = Job::join({.survive = true});
  const Tag tag = std::stoul(argv[1], nullptr, 0);
  const std::vector<char> data(std::stoul(argv[2]));
  while (job.epoch() < 10) {
    job.barrier();
    if (job.rank() == 1) {
      const Status status = job.endpoint().async_send(Peer(0), tag, data).wait().status;
      std::printf("send: %s\n", std::string(name(status.code())).c_str());
    } else if (job.rank() == 0) {
      usleep(100'000);
      bool told = false;
      while (const auto completion = job.queue().next(told ? 0s : 1s)) {
        told |= completion->status == Errc::revoked;
        if (completion->status != Errc::revoked) std::printf("unasked: %s\n", completion->describe().c_str());
      }
      std::printf("queue: %s\n", told ? "told" : "silent");
    } else {
      usleep(200'000);
      raise(SIGKILL);
    }
    std::fflush(stdout);
    job.recover();
  }
  job.finish();
  return 0;
}

// Starts an all-reduce, revokes the epoch, and then reuses the buffer, as Job::revoke allows.
SENNIT_PROGRAM(revoking) {
  const bool waits = std::string(argv[1]) == "wait";
  Job job = Job::join({.survive = true});
  std::vector<double> data(1 << 19);
  int touched = 0;
  constexpr int kRounds = 150;
  for (int round = 0; round < kRounds; ++round) {
    std::ranges::fill(data, 1.0);
    try {
      job.barrier();
      Request request = job.world().async_all_reduce(data, data);
      usleep(round * 37 % 1500);
      if (round % job.size() != job.rank()) (void)request.wait();
      job.revoke();
      if (waits) (void)request.wait();
      for (std::size_t i = 0; i < data.size(); i += 1024) data[i] = -7.5;
      usleep(3000);
      (void)request.wait();
      for (std::size_t i = 0; i < data.size(); i += 1024) {
        if (data[i] == -7.5) continue;
        ++touched;
        break;
      }
    } catch (const PeerFailed&) {
    }
    job.recover();
  }
  std::printf("rank %d: the buffer changed after revoke in %d of %d rounds\n", job.rank(), touched, kRounds);
  job.finish();
  return 0;
}

// Every rank is a passive target: it waits on the job's queue with nothing posted, as for remote writes, and recovers
// when a completion says `revoked`. A replacement takes one second to start.
SENNIT_PROGRAM(passive_target) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  if (std::atoi(std::getenv("SENNIT_JOB_RESTARTS")) > 0) sleep(1);
  Job job = Job::join({.survive = true});
  std::printf("pid %d %d\n", job.rank(), getpid());
  while (const auto completion = job.queue().next(15s)) {
    if (completion->status != Errc::revoked) continue;
    job.recover();
    std::printf("rank %d is in epoch %u\n", job.rank(), job.epoch());
  }
  const bool revoked = job.endpoint().receive(kAnyPeer, 0, {}) == Errc::revoked;
  std::printf("rank %d: its queue was silent for 15 s in epoch %u, which is %s\n", job.rank(), job.epoch(),
              revoked ? "REVOKED" : "running");
  sleep(100);
  return 0;
}

// Waits on the queue of a surviving job, and says when it hears that the epoch is revoked.
SENNIT_PROGRAM(listener) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join({.survive = true});
  job.barrier();
  std::printf("pid %d %d\n", job.rank(), getpid());
  while (!job.queue().next(kForever)) continue;
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  std::printf("told %d %ld\n", job.rank(), long(now / std::chrono::milliseconds(1)));
  pause();
  return 0;
}

// In a surviving job, rank 0 waits for rank 1's write, and rank 1 is killed.
// With "counter" it waits on the region's counter. With "queue", the control, it waits for the write's immediate data.
SENNIT_PROGRAM(awaited_write) {
  Job job = Job::join({.survive = true});
  Counter landed(job.domain());
  std::vector<int> halo(100);
  const MemoryRegion region(job.domain(), halo, {.write_counter = &landed});
  job.all_gather(region.remote());
  if (job.rank() == 1) sleep(1), std::raise(SIGKILL);
  Status status = Errc::timed_out;
  if (std::string(argv[1]) == "counter") {
    status = landed.wait(1, 20s);
  } else if (const auto done = job.queue().next(20s)) {
    status = done->status;
  }
  std::printf("a wait of 20 s on the %s ended as %s\n", argv[1], name(status.code()).data());
  std::fflush(stdout);
  _exit(0);
  return 0;
}
