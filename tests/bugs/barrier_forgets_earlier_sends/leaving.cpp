// Rank 4 scatters an array, waits for that call, passes the job's barrier, and leaves by _exit. The others wait for
// their blocks only after the barrier. As controls, `close` calls close_groups first, and in `wait` all wait before it.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <sennit/sennit.hpp>
#include <string>
#include <vector>

int main(int, char** argv) {
  constexpr int kRoot = 4;
  const std::string mode = argv[1];
  sennit::Job job = sennit::Job::join();
  sennit::Group other = job.world().split(0);
  sennit::Group& group = std::getenv("IN_OTHER_GROUP") != nullptr ? other : job.world();
  std::vector<double> block(1500), all(block.size() * job.size(), 1.0);
  for (int i = 0; i < 5; ++i) group.scatter(all, block, kRoot);
  job.barrier();
  sennit::Request request = group.async_scatter(all, block, kRoot);
  try {
    if (job.rank() == kRoot || mode == "wait") request.wait().check();
    job.barrier();
    if (job.rank() == kRoot && mode == "close") job.close_groups();
    if (job.rank() == kRoot) _exit(0);
    if (!request.wait().status.ok()) group.check();
    if (job.rank() == 0) std::puts("done");
  } catch (const sennit::Error& error) {
    std::printf("FAILED at rank %d: %s\n", job.rank(), error.what());
  }
}
