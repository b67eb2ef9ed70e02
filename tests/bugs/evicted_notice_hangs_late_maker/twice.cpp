// twice COUNT: in each of COUNT groups, rank 0 starts a sum and a call with a wrong root. Then it aborts them all.
// Rank 1 makes the groups only after that, and starts the sum in each. It prints how many still wait after 12 s.
#include <unistd.h>

#include <cstdio>

#include "sennit/sennit.hpp"

int main(int, char** argv) {
  sennit::Job job = sennit::Job::join();
  const int count = std::atoi(argv[1]);
  const std::vector<int> both{0, 1};
  std::vector<std::vector<int>> values(count, {1});
  std::vector<int> other{0};
  std::vector<sennit::Group> groups;
  std::vector<sennit::Request> requests;
  if (job.rank() == 1) job.barrier();
  for (int i = 0; i < count; ++i) {
    groups.push_back(job.world().subgroup(both, i + 1));
    requests.push_back(groups[i].async_all_reduce(values[i], values[i]));
    if (job.rank() == 0) requests.push_back(groups[i].async_broadcast(other, -1));
  }
  if (job.rank() == 0) {
    usleep(300'000);
    for (sennit::Group& group : groups) group.abort();
    usleep(300'000);
    job.barrier();
  } else {
    int waiting = 0;
    for (sennit::Request& request : requests)
      waiting += request.wait(std::chrono::seconds(waiting == 0 ? 12 : 0)).status == sennit::Errc::timed_out;
    std::printf("%d\n", waiting);
    for (sennit::Group& group : groups) group.abort();
  }
  job.barrier();
}
