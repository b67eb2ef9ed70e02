// rank. All save, and then the ranks of the first of two machines crash. The rest recover, and all restore.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>

int main() try {
  sennit::Job job = sennit::Job::join({.survive = true});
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
} catch (const sennit::Error& error) {
  std::printf("error: %s\n", error.what());
  return 1;
}
