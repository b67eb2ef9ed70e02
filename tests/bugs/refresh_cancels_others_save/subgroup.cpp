// Rank 2 waits for rank 0 alone, in a group of which rank 1 was a member. Rank 0 has left that group by `refresh`.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>

int main() {
  sennit::Job job = sennit::Job::join();
  if (job.epoch() == 0) {
    sennit::Group group = job.world().split(0, 0);
    job.barrier();
    if (job.rank() == 1) usleep(200000), std::raise(SIGKILL);
    int value = 0;
    const sennit::Incoming from_root{0, sennit::bytes_of(value)};
    try {
      if (job.rank() == 2) group.exchange({}, {&from_root, 1});
    } catch (const sennit::PeerFailed& error) {
      std::printf("told: %s\n", error.what());
    }
    while (job.refresh().empty()) usleep(10000);
    job.barrier();
  } else {
    job.barrier();
  }
}
