// Each rank of a surviving job sends its number to the next with tag 0, and receives one message with tag 0 from
// anyone.
#include <cstdio>
#include <sennit/sennit.hpp>
using namespace std::chrono_literals;

int main() try {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  sennit::Job job = sennit::Job::join({.timeout = 20s, .survive = true});
  const int mine = job.rank(), before = (mine + job.size() - 1) % job.size();
  int got[256] = {-1};
  job.endpoint().receive(sennit::kAnyPeer, 0, sennit::bytes_of(got)).check();
  job.barrier();
  job.endpoint().inject(sennit::Peer((mine + 1) % job.size()), 0, sennit::bytes_of(mine)).check();
  const auto done = job.queue().next(10s);
  if (done && done->status.ok() && (done->size != sizeof mine || got[0] != before)) {
    std::printf("FOREIGN: rank %d of %d received %zu bytes that no rank sent, with success, from peer %d\n", mine,
                job.size(), done->size, static_cast<int>(done->peer));
  }
  job.finish();
  if (mine == 0) std::puts("the job has finished");
} catch (const sennit::Error& error) {
  std::printf("FAILED: %s\n", error.what());
  return 1;
}
