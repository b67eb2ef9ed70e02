// Rank 2 of a surviving job throws once: after a collective, or with an inject that nobody receives.
// It prints how many seconds its job took to go.
#include <cstdio>
#include <sennit/sennit.hpp>

using namespace sennit;
using Clock = std::chrono::steady_clock;

int main(int, char** arguments) try {
  std::vector<int> in(100'000), out(in.size());
  Job job = Job::join({.survive = true});
  while (true) {
    try {
      for (int step = 0; step < 20; ++step) {
        if (step == 10 && job.rank() == 2 && job.epoch() == 0) {
          if (arguments[1] == std::string("inject")) job.endpoint().inject(Peer(0), 1, bytes_of(step)).check();
          throw Clock::now();
        }
        job.world().all_reduce(in, out);
      }
      job.finish();
      std::puts("finished");
      return 0;
    } catch (const PeerFailed&) {
      job.recover();
    }
  }
} catch (Clock::time_point thrown) {
  std::printf("left in %d s\n", int((Clock::now() - thrown) / std::chrono::seconds(1)));
  return 1;
}
