// late group|call: rank 0 starts a sum, and then a call with a wrong root. Rank 1 is late, in making the group or only
// in calling the sum.
#include <unistd.h>

#include <cstdio>

#include "sennit/sennit.hpp"

int main(int, char** argv) {
  sennit::Job job = sennit::Job::join();
  const auto be_late = [&](char in) { return job.rank() == 1 && argv[1][0] == in && usleep(300'000); };
  const std::vector<int> both{0, 1};
  std::vector<int> value{1}, other{0};
  be_late('g');
  sennit::Group group = job.world().subgroup(both, 5);
  be_late('c');
  sennit::Request sum = group.async_all_reduce(value, value);
  sennit::Request wrong = group.async_broadcast(other, job.rank() == 0 ? -1 : 0);
  std::puts(sum.wait().status.ok() && value[0] == 2 ? "right" : "failed");
  wrong.wait();
  job.barrier();
}
