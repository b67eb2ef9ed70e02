// differ BYTES: rank 0 calls `split`, while the others gather a struct of 8 or 12 bytes.
#include <cstdio>

#include "sennit/sennit.hpp"

struct Pair {
  int first, second;
};
struct Triple {
  int first, second, third;
};

int main(int, char** argv) {
  sennit::Job job = sennit::Job::join();
  try {
    if (job.rank() == 0) {
      std::printf("succeeded: a group of %d\n", job.world().split(7).size());
    } else {
      sennit::Group& world = job.world();
      const int got =
          argv[1][0] == '8' ? world.all_gather(Pair{1, 2})[0].first : world.all_gather(Triple{1, 2, 3})[0].first;
      std::printf("succeeded: rank 0 gave %d\n", got);
    }
  } catch (const sennit::Error& error) {
    std::puts(error.code() == sennit::Errc::invalid_argument ? "refused" : error.what());
  }
}
