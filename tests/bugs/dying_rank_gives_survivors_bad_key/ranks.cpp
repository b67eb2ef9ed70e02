// A surviving job whose ranks read each other's tiles. At step 10 rank 2 fails, once, with nothing of its own pending:
// ranks throw | return | exit | kill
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
  std::vector<char> field(10 << 20), tile(4096);
  const sennit::MemoryRegion region(job.domain(), field);
  const sennit::NamedBuffers state{{"step", step}, {"field", field}};
  while (true) {
    try {
      if (!checkpoint.restore(state)) step = 0;
      const std::vector<sennit::RemoteAddress> fields = job.all_gather(region.remote());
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
          job.endpoint().read(sennit::Peer(owner), fields[owner], tile).check();
          job.queue().next()->check();
        }
        checkpoint.save(state);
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
