// aborting GROUPS: every rank splits off that many groups. The last rank aborts and frees each, and a moment later the
// others begin an all-to-all in each. Every one of those calls must fail.
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <deque>
#include <sennit/sennit.hpp>
#include <string>
#include <vector>

int main(int, char** argv) {
  sennit::Job job = sennit::Job::join();
  const int count = std::stoi(argv[1]);
  std::deque<sennit::Group> groups;
  for (int i = 0; i < count; ++i) groups.push_back(job.world().split(0));
  const std::vector<double> in(10'000 * job.size());
  std::vector<std::vector<double>> out(count, in);
  std::vector<sennit::Request> requests;
  job.barrier();
  if (job.rank() == 0) std::puts("ready"), std::fflush(stdout);
  sleep(1);
  if (job.rank() == job.size() - 1) {
    for (; !groups.empty(); groups.pop_front()) groups.front().abort();
  } else {
    usleep(300'000);
    for (int i = 0; i < count; ++i) requests.push_back(groups[i].async_all_to_all(in, out[i]));
  }
  (void)sennit::wait_all(requests, std::chrono::seconds(30));
  int pending = 0;
  for (sennit::Request& request : requests) pending += !request.test();
  pending = job.world().all_reduce(pending);
  if (job.rank() == 0) std::printf("%d pending\n", pending), std::fflush(stdout);
  job.barrier();
  _exit(0);
}
