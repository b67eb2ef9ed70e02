// deaths FIRST LAST: in a job of four on two machines, rank 0 computes for 20 s before a barrier. Ranks FIRST to LAST
// are killed meanwhile, 100 ms apart. The others print how many seconds their barrier took to fail.
#include <unistd.h>

#include <csignal>
#include <cstdio>

#include "sennit/sennit.hpp"

int main(int, char** argv) {
  sennit::Job job = sennit::Job::join();
  const int first = std::atoi(argv[1]), last = std::atoi(argv[2]), rank = job.rank();
  job.barrier();
  if (rank >= first && rank <= last) usleep(1'200'000 + 100'000 * (rank - first)), raise(SIGKILL);
  if (rank == 0) sleep(20);
  const auto began = std::chrono::steady_clock::now();
  try {
    job.world().barrier();
  } catch (const sennit::PeerFailed&) {
    if (rank != 0) std::printf("%ld\n", (std::chrono::steady_clock::now() - began) / std::chrono::seconds(1));
  }
}
