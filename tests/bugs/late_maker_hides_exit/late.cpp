// late group|call: the last rank is killed. Rank 0 is 20 s late, in making a subgroup of all or only in calling its
// barrier. The others print how many seconds their barrier took to fail.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <numeric>

#include "sennit/sennit.hpp"

int main(int, char** argv) {
  sennit::Job job = sennit::Job::join();
  const auto be_late = [&](char in) { return job.rank() == 0 && argv[1][0] == in && sleep(20); };
  std::vector<int> all(job.size());
  std::iota(all.begin(), all.end(), 0);
  job.barrier();
  be_late('g');
  sennit::Group group = job.world().subgroup(all, 5);
  be_late('c');
  if (job.rank() == job.size() - 1) usleep(200'000), raise(SIGKILL);
  const auto began = std::chrono::steady_clock::now();
  try {
    group.barrier();
  } catch (const sennit::PeerFailed&) {
    if (job.rank() != 0) std::printf("%ld\n", (std::chrono::steady_clock::now() - began) / std::chrono::seconds(1));
  }
}
