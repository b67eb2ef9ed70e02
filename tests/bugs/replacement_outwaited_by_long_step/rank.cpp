// rank SECONDS CRASH. The tutorial's program, whose second step computes for so long. Rank 1 may crash as that begins.
#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>
#include <thread>

int main(int, char** arguments) {
  sennit::Job job = sennit::Job::join({.survive = true});
  sennit::Checkpoint checkpoint(job);
  int step = 0;
  while (true) {
    try {
      if (!checkpoint.restore({{"step", step}})) step = 0;
      while (step < 3) {
        if (job.epoch() == 0 && step == 1) {
          std::this_thread::sleep_for(std::chrono::seconds(1));
          if (job.rank() == 1 && std::atoi(arguments[2]) != 0) std::raise(SIGKILL);
          std::this_thread::sleep_for(std::chrono::seconds(std::atoi(arguments[1])));
        }
        ++step;
        checkpoint.save({{"step", step}});
      }
      job.finish();
      break;
    } catch (const sennit::PeerFailed&) {
      job.recover();
    }
  }
  std::printf("rank %d has finished\n", job.rank());
}
