#include "scenario/parts.hpp"

using namespace scenario;

// Each rank of a surviving job sends its number to the next with tag 0, and receives one message with tag 0 from
// anyone.
SENNIT_PROGRAM(tag_zero_ring) try {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join({.timeout = 20s, .survive = true});
  const int mine = job.rank(), before = (mine + job.size() - 1) % job.size();
  int got[256] = {-1};
  job.endpoint().receive(kAnyPeer, 0, bytes_of(got)).check();
  job.barrier();
  job.endpoint().inject(Peer((mine + 1) % job.size()), 0, bytes_of(mine)).check();
  const auto done = job.queue().next(10s);
  if (done && done->status.ok() && (done->size != sizeof mine || got[0] != before)) {
    std::printf("FOREIGN: rank %d of %d received %zu bytes that no rank sent, with success, from peer %d\n", mine,
                job.size(), done->size, static_cast<int>(done->peer));
  }
  job.finish();
  if (mine == 0) std::puts("the job has finished");
  return 0;
} catch (const Error& error) {
  std::printf("FAILED: %s\n", error.what());
  return 1;
}

// timed_join SURVIVE. Prints how many whole seconds joining took.
SENNIT_PROGRAM(timed_join) {
  const auto began = Clock::now();
  Job job = Job::join({.survive = std::atoi(argv[1]) != 0});
  std::printf("%d\n", static_cast<int>(seconds_since(began)));
  job.barrier();
  return 0;
}
