// stage NAME END HOW: one job of a script. Rank 0 injects its stage's name to rank 1 three times, and rank 1 prints
// what it gets. In stage A rank 1 ends early (END is `exit` or `crash`), while rank 0 computes for 9 s. If HOW is
// `receive`, it then waits for rank 1.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>
using namespace std::chrono_literals;

int main(int, char** argv) try {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const char stage = argv[1][0];
  const std::string end = argv[2], how = argv[3];
  sennit::Job job = sennit::Job::join({.timeout = 60s});
  job.barrier();
  static char got = '-';
  if (job.rank() == 1) {
    if (stage == 'A' && end == "crash") raise(SIGKILL);
    if (stage == 'A') return 0;
    job.endpoint().receive(sennit::Peer(0), 7, sennit::bytes_of(got)).check();
    job.queue().next()->check();
    std::printf("stage %c: rank 1 received the message of stage %c\n", stage, got);
    return 0;
  }
  if (stage == 'A') sleep(9);
  const auto other = sennit::Peer(1);
  if (how == "inject" || stage != 'A') {
    for (int i = 0; i < 3; ++i, usleep(300'000)) (void)job.endpoint().inject(other, 7, sennit::bytes_of(stage));
    return 0;
  }
  job.endpoint().receive(other, 7, sennit::bytes_of(got)).check();
  const auto done = job.queue().next(20s);
  std::printf("stage A: rank 0's %s: %s\n", how.c_str(),
              done ? done->status.describe().c_str() : "still pending after 20 s");
} catch (const sennit::Error& error) {
  std::printf("stage %s failed: %s\n", argv[1], error.what());
  return 1;
}
