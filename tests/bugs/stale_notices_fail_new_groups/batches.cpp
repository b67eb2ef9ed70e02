// batches abort|keep: two ranks use 100 groups at a time. Rank 1 destroys each at once. Rank 0 destroys them after the
// batch, and perhaps aborts them first.
#include <cstdio>

#include "sennit/sennit.hpp"

int main(int, char** argv) {
  sennit::Job job = sennit::Job::join();
  int used = 0;
  try {
    while (used < 80'000) {
      std::vector<sennit::Group> groups;
      for (int i = 0; i < 100; ++i, ++used) {
        sennit::Group group = job.world().split(0);
        group.barrier();
        if (job.rank() == 0) groups.push_back(std::move(group));
      }
      job.barrier();
      for (sennit::Group& group : groups) {
        if (argv[1][0] == 'a') group.abort();
      }
    }
  } catch (const sennit::Error& error) {
    std::fprintf(stderr, "%s\n", error.what());
  }
  if (job.rank() == 1) std::printf("%d\n", used);
}
