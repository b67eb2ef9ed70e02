// parts FIRST: four ranks make a subgroup of all with the label FIRST, and then two pairs with the label FIRST + 1.
#include <cstdio>
#include <string>

#include "sennit/sennit.hpp"

int main(int, char** argv) {
  sennit::Job job = sennit::Job::join();
  const std::uint64_t first = std::stoul(argv[1]);
  try {
    const std::vector<int> everybody{0, 1, 2, 3}, two{job.rank() & 2, job.rank() | 1};
    sennit::Group all = job.world().subgroup(everybody, first);
    const int ranks = all.all_reduce(1);
    sennit::Group pair = job.world().subgroup(two, first + 1);
    std::printf("rank %d: right %d\n", job.rank(), ranks == 4 && pair.all_reduce(1) == 2);
  } catch (const sennit::Error& error) {
    std::printf("rank %d: %s\n", job.rank(), error.what());
  }
}
