#include "scenario/parts.hpp"

using namespace scenario;

// rank EPOCHS. All save, and wait for a failure in each of so many epochs. Then they restore and finish.
SENNIT_PROGRAM(rank) try {
  Job job = Job::join({.survive = true});
  Checkpoint checkpoint(job);
  int step = 0;
  work_and_finish(job, [&] {
    const bool is_new = !checkpoint.restore({{"step", step}});
    if (is_new) checkpoint.save({{"step", ++step}});
    if (!is_new && job.epoch() >= std::stoul(argv[1])) return;
    job.barrier();
    std::printf("waiting %d\n", job.rank()), std::fflush(stdout);
    job.queue().next()->check();
  });
  std::printf("finished %d with step %d\n", job.rank(), step);
  return 0;
} catch (const Error& error) {
  std::printf("error: %s\n", error.what());
  return 1;
}

SENNIT_PROGRAM(finish_at_once) { return Job::join({.survive = true}).finish(), 0; }
