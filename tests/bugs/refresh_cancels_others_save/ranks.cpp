// A job without `survive`. In each step rank 1 sends to rank 0, and then all save. Rank 1 crashes once, before its
// send. ranks MILLISECONDS: how long a rank waits between a failure and `refresh`.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <sennit/checkpoint.hpp>
#include <sennit/sennit.hpp>

int main(int, char** argv) {
  sennit::Job job = sennit::Job::join();
  sennit::Checkpoint checkpoint(job);
  int step = 0, halo = 0;
  const sennit::NamedBuffers state{{"step", step}};
  while (true) {
    try {
      if (!checkpoint.restore(state)) step = 0;
      while (step < 20) {
        ++step;
        if (job.rank() == 1 && step == 10 && job.epoch() == 0) usleep(5000), std::raise(SIGKILL);
        if (job.rank() == 1) job.endpoint().send(sennit::Peer(0), 1, sennit::bytes_of(halo)).check();
        if (job.rank() == 0) job.endpoint().receive(sennit::Peer(1), 1, sennit::bytes_of(halo)).check();
        if (job.rank() <= 1) job.queue().next()->check();
        if (job.rank() > 1 && step == 10) usleep(500000);  // These compute for longer.
        checkpoint.save(state);
      }
      job.barrier();
      std::printf("rank %d finished\n", job.rank());
      return 0;
    } catch (const sennit::PeerFailed&) {
      usleep(1000 * atoi(argv[1]));
      while (job.refresh().empty()) usleep(10000);
    } catch (const sennit::Error& error) {
      std::printf("rank %d got an error that is no PeerFailed: %s\n", job.rank(), error.what());
      return 1;
    }
  }
}
