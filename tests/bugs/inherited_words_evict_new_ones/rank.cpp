// rank. All save, and then wait for a failure. After the second recovery they restore and finish.
#include <cstdio>
#include <sennit/sennit.hpp>

int main() try {
  sennit::Job job = sennit::Job::join({.survive = true});
  sennit::Checkpoint checkpoint(job);
  int step = 0;
  while (true) {
    try {
      if (!checkpoint.restore({{"step", step}})) checkpoint.save({{"step", ++step}});
      if (job.epoch() < 2) {
        job.barrier();
        std::printf("waiting %d\n", job.rank());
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
} catch (const sennit::Error& error) {
  std::printf("error: %s\n", error.what());
  return 1;
}
