// early VICTIM: in a job of 16, rank 1 is early for a barrier, and the others compute for 20 s. One of them is killed.
// Rank 1 prints how many seconds its barrier took to fail.
#include <unistd.h>

#include <csignal>
#include <cstdio>

#include "sennit/sennit.hpp"

int main(int, char** argv) {
  sennit::Job job = sennit::Job::join();
  job.barrier();
  if (job.rank() == std::atoi(argv[1])) usleep(200'000), raise(SIGKILL);
  if (job.rank() != 1) sleep(20);
  const auto began = std::chrono::steady_clock::now();
  try {
    job.world().barrier();
  } catch (const sennit::PeerFailed&) {
    if (job.rank() == 1) std::printf("%ld\n", (std::chrono::steady_clock::now() - began) / std::chrono::seconds(1));
  }
}
