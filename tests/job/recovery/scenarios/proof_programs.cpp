#include <unistd.h>

#include <cstdio>
#include <sennit/sennit.hpp>

#include "scenario/program.hpp"

// All save, and wait for a failure. Then they recover, and restore. With an argument, each has a child that outlives
// it.
SENNIT_PROGRAM(saver) try {
  sennit::Job job = sennit::Job::join({.survive = true});
  if (argc > 1 && fork() == 0) _exit(pause());
  sennit::Checkpoint checkpoint(job);
  int step = 0;
  while (true) {
    try {
      if (!checkpoint.restore({{"step", step}})) {
        step = 1;
        checkpoint.save({{"step", step}});
        job.barrier();
        std::printf("saved %d\n", job.rank());
        std::fflush(stdout);
        job.queue().next()->check();
      }
      job.finish();
      break;
    } catch (const sennit::PeerFailed&) {
      job.recover();
    }
  }
  std::printf("finished %d with step %d\n", job.rank(), step);
  return 0;
} catch (const sennit::Error& error) {
  std::printf("error: %s\n", error.what());
  return 1;
}

// It waits for a failure, goes on without the lost, and says how its recovery ended.
SENNIT_PROGRAM(shrinker) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  sennit::Job job = sennit::Job::join({.survive = true});
  job.barrier();
  std::puts("joined");
  job.queue().next();
  try {
    job.recover({.wait_for_replacements = {}, .timeout = std::chrono::seconds(45)});
    std::printf("rank went on with %d\n", job.size());
    pause();
  } catch (const sennit::Error& error) {
    std::printf("recover ended as %s\n", std::string(name(error.code())).c_str());
  }
  _exit(0);
}
