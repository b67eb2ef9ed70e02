// Rank 0 saves a checkpoint, and registers no memory. Rank 1 makes the calls of a save by hand, with an absurd size in
// one of them.
#include <sennit/checkpoint.hpp>
#include <sennit/job.hpp>
#include <sennit/sennit.hpp>

#include <sys/resource.h>
#include <unistd.h>

#include <cstdio>
#include <string>
#include <thread>

using namespace sennit;

void lie(Job& job, const std::string& what) {
  Group group = job.world().split(0, 0);
  // The maximum of each word over all ranks. Word 8 is the largest copy's size.
  std::vector<std::uint64_t> opening(10);
  if (what == "largest") opening[8] = ~std::uint64_t{0};
  group.all_reduce(opening, opening, ReduceOp::max);

  std::uint64_t own = what == "own" ? ~std::uint64_t{0} / 9 * 8 + 64 : 64,
                theirs = 0;  // With an eighth more, it wraps.
  const auto swap = [&](ConstBytes out, Bytes in) {
    const Outgoing send{0, out};
    const Incoming receive{0, in};
    group.exchange({&send, 1}, {&receive, 1});
  };
  swap(bytes_of(own), bytes_of(theirs));
  std::vector<std::byte> out(std::min<std::uint64_t>(own, 1 << 20), std::byte{'A'}), in(theirs);
  swap(out, in);
  if (what == "largest") sleep(10);
  group.barrier();
  group.barrier();
}

/// Ends the process once it has grown by a gigabyte.
void watch_memory() {
  for (rusage usage{}; usage.ru_maxrss < 1 << 20; getrusage(RUSAGE_SELF, &usage)) usleep(10'000);
  std::puts("runaway: `save` has taken 1 GB for 800 bytes, and goes on");
  std::fflush(stdout);
  _exit(1);
}

int main(int, char** words) {
  Job job = Job::join();
  try {
    if (job.rank() == 1) {
      lie(job, words[1]);
    } else {
      std::thread(watch_memory).detach();
      std::vector<double> weights(100);
      Checkpoint(job).save({{"weights", weights}});
      std::puts("saved");
    }
  } catch (const std::exception& error) {
    if (job.rank() == 0) std::printf("refused: %s\n", error.what());
  }
}
