#include "scenario/parts.hpp"

using namespace scenario;

// injecting_stage NAME END HOW: one job of a script. Rank 0 injects its stage's name to rank 1 three times, and rank 1
// prints what it gets. In stage A rank 1 ends early (END is `exit` or `crash`), while rank 0 computes for 9 s. If HOW
// is `receive`, it then waits for rank 1.
SENNIT_PROGRAM(injecting_stage) try {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const char stage = argv[1][0];
  const std::string end = argv[2], how = argv[3];
  Job job = Job::join({.timeout = 60s});
  job.barrier();
  static char got = '-';
  if (job.rank() == 1) {
    if (stage == 'A' && end == "crash") raise(SIGKILL);
    if (stage == 'A') return 0;
    job.endpoint().receive(Peer(0), 7, bytes_of(got)).check();
    job.queue().next()->check();
    std::printf("stage %c: rank 1 received the message of stage %c\n", stage, got);
    return 0;
  }
  if (stage == 'A') sleep(9);
  const auto other = Peer(1);
  if (how == "inject" || stage != 'A') {
    for (int i = 0; i < 3; ++i, usleep(300'000)) (void)job.endpoint().inject(other, 7, bytes_of(stage));
    return 0;
  }
  job.endpoint().receive(other, 7, bytes_of(got)).check();
  const auto done = job.queue().next(20s);
  std::printf("stage A: rank 0's %s: %s\n", how.c_str(),
              done ? done->status.describe().c_str() : "still pending after 20 s");
  return 0;
} catch (const Error& error) {
  std::printf("stage %s failed: %s\n", argv[1], error.what());
  return 1;
}

// name_keeper NAME: a surviving job whose checkpoint holds its name. After each restore, every rank says whose data it
// has.
SENNIT_PROGRAM(name_keeper) try {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const char name = argv[1][0];
  std::printf("pid %c%s %d\n", name, std::getenv("SENNIT_JOB_RANK"), getpid());
  Job job = Job::join({.survive = true});
  Checkpoint checkpoint(job);
  for (char data = name;;) {
    try {
      if (!checkpoint.restore({{"data", data}})) checkpoint.save({{"data", data}});
      std::printf("job %c epoch %u: rank %d works on the data of job %c\n", name, job.epoch(), job.rank(), data);
      for (;; usleep(200'000)) job.barrier();
    } catch (const PeerFailed&) {
      job.recover();
    }
  }
  return 0;
} catch (const Error& error) {
  std::printf("job %s failed: %s\n", argv[1], error.what());
  return 1;
}
