// held stop|exit job|world: rank 0 scatters a large block to rank 1, and none to rank 2, which then stops or exits. The
// others enter the job's barrier while the block is on its way, or the world's as a control. Any further rank has
// nothing to wait for, and so sends its part of the barrier at once.
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>
#include <string>
#include <vector>

int main(int, char** argv) {
  sennit::Job job = sennit::Job::join();
  std::vector<std::size_t> counts(job.size());
  counts[1] = 32 << 20;
  std::vector<char> all(job.rank() == 0 ? counts[1] : 0), block(counts[job.rank()]);
  sennit::Request request = job.world().async_scatter(all, block, 0, counts);
  if (job.rank() == 2) {
    request.wait().check();
    job.world().flush();
    if (std::string(argv[1]) == "stop") raise(SIGSTOP);
    _exit(0);
  }
  const auto began = std::chrono::steady_clock::now();
  try {
    std::string(argv[2]) == "job" ? job.barrier() : job.world().barrier();
  } catch (const sennit::PeerFailed& failure) {
    const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
    std::printf("%s: rank %d was told after %.1f s: %s\n", argv[1], job.rank(), took.count(), failure.what());
    std::fflush(stdout);
  }
  if (job.rank() == 1 && request.wait().status.ok()) std::puts("the block has come"), std::fflush(stdout);
  pause();
}
