// A job without `survive` that saves while it computes. At step 3 rank 2 fails, once: ranks throw | return | kill
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <sennit/checkpoint.hpp>
#include <sennit/sennit.hpp>

int main(int, char** argv) try {
  const std::string fault = argv[1];
  sennit::Job job = sennit::Job::join();
  sennit::Checkpoint checkpoint(job);
  int step = 0;
  const sennit::NamedBuffers state{{"step", step}};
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
    } catch (const sennit::PeerFailed&) {
      while (job.refresh().empty()) usleep(10000);
    }
  }
} catch (const std::exception& error) {
  std::printf("rank %s ends: %s\n", getenv("SENNIT_JOB_RANK"), error.what());
  return 1;
}
