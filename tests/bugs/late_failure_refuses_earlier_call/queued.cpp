// queued CALLS: every rank makes that many asynchronous sums, rank 0 before the others. Then rank 0 makes a call with a
// wrong argument. All the sums come before the failure, and must be right.
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <sennit/sennit.hpp>
#include <string>
#include <vector>

int main(int, char** argv) {
  sennit::Job job = sennit::Job::join();
  sennit::Group group = job.world().split(0);
  std::vector<std::vector<int>> sums(std::stoi(argv[1]), std::vector<int>(100, 1));
  std::vector<sennit::Request> requests;
  job.barrier();  // Every rank has the group by now.
  if (job.rank() != 0) job.barrier();
  for (std::vector<int>& sum : sums) requests.push_back(group.async_all_reduce(sum, sum));
  std::vector<int> unused(1);
  sennit::Request mistake;
  if (job.rank() == 0) {
    try {
      mistake = group.async_broadcast(unused, job.size());
    } catch (const sennit::Error&) {
    }
    job.barrier();
  }
  (void)sennit::wait_all(requests, std::chrono::seconds(20));
  int bad = 0;
  for (std::size_t i = 0; i < sums.size(); ++i)
    bad += !requests[i].test() || !requests[i].wait().status.ok() || sums[i].back() != job.size();
  bad = job.world().all_reduce(bad);
  if (job.rank() == 0) std::printf("%d\n", bad), std::fflush(stdout);
  job.barrier();
  _exit(0);
}
