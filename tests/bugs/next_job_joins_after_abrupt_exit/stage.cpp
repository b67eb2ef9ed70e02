// `stage NAME`: rank 1 sends the name to rank 0, and leaves by `_exit`. In stage A, rank 0 listens for 3 s more.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <sennit/sennit.hpp>
using namespace std::chrono_literals;

int main(int, char** argv) {
  const char stage = argv[1][0];
  sennit::Job job = sennit::Job::join({.timeout = 8s});
  if (job.rank() == 1) {
    job.endpoint().async_send(sennit::Peer(0), 7, sennit::bytes_of(stage)).wait().check();
    job.endpoint().close();
    std::getenv("CONTROL") != nullptr ? std::exit(0) : _exit(0);
  }
  static char got;
  for (int i = 0; i < (stage == 'A' ? 2 : 1); ++i) {
    job.endpoint().receive(sennit::kAnyPeer, 7, sennit::bytes_of(got)).check();
    if (job.queue().next(3s)) std::printf("stage %c received from stage %c\n", stage, got);
  }
}
