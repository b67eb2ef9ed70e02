// Rank 1 has a handler for SIGCHLD, which it blocks. It injects and exits, and rank 0 receives a little later.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>

using namespace sennit;

int main() {
  std::signal(SIGCHLD, [](int) {});
  sigset_t child;
  sigemptyset(&child);
  sigaddset(&child, SIGCHLD);
  pthread_sigmask(SIG_BLOCK, &child, nullptr);

  Job job = Job::join();
  int last = 42;
  job.barrier();
  if (job.rank() == 1) {
    job.endpoint().inject(Peer(0), 1, bytes_of(last)).check();
    std::exit(0);
  }
  usleep(500'000);
  const bool arrived = job.endpoint().async_receive(Peer(1), 1, bytes_of(last)).wait().status.ok();
  std::printf("the last inject %s\n", arrived ? "arrived" : "was lost");
  return !arrived;
}
