// A surviving job that saves while it computes, as checkpoints.md describes. At step 10 rank 2 fails, once:
// ranks throw: its computation throws;  ranks kill: it is killed at the same place;  ranks memory: it cannot allocate
// its copies.
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <sennit/checkpoint.hpp>
#include <sennit/sennit.hpp>

int main(int, char** argv) try {
  const std::string fault = argv[1];
  sennit::Job job = sennit::Job::join({.survive = true});
  sennit::Checkpoint checkpoint(job);
  int step = 0;
  std::vector<char> field;
  const sennit::NamedBuffers state{{"step", step}, {"field", field}};
  while (true) {
    try {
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
      job.finish();
      std::puts("finished");
      return 0;
    } catch (const sennit::PeerFailed&) {
      job.recover();
    }
  }
} catch (const std::exception& error) {
  std::printf("rank %s ends: %s\n", getenv("SENNIT_JOB_RANK"), error.what());
  return 1;
}
