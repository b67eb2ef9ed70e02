// Rank 0 ends many broadcasts, finishes and exits at once. Rank 1 finishes first, and only then looks at its requests.
#include <unistd.h>

#include <cstdio>
#include <sennit/sennit.hpp>
#include <vector>

int main() {
  sennit::Job job = sennit::Job::join({.survive = true});
  std::vector<std::vector<char>> arrays(60, std::vector<char>(16'000));
  std::vector<sennit::Request> requests;
  for (std::vector<char>& array : arrays) requests.push_back(job.world().async_broadcast(array, 0));
  if (job.rank() == 1) job.finish();
  int failed = 0;
  for (sennit::Request& request : requests) failed += !request.wait().status.ok();
  if (job.rank() == 0) job.finish();
  std::printf("%d failed\n", failed);
  std::fflush(stdout);
  _exit(0);
}
