// total caches|rereads: two ranks exchange values, and wait on a counter that is never reset, for all that they have
// posted less what has failed. They read the errors when a wait fails, or also before each. One epoch is revoked.
#include <cstdio>
#include <cstdlib>

#include "sennit/sennit.hpp"

int main(int, char** argv) {
  sennit::Job job = sennit::Job::join({.survive = true});
  sennit::Counter done(job.domain());
  const auto other = sennit::Peer(1 - job.rank());
  std::uint64_t posted = 0, failed = 0;
  long mine = 1, theirs = 0;
  while (true) {
    try {
      for (int step = 0; step < 10; ++step) {
        job.endpoint().receive(other, 1, sennit::bytes_of(theirs), {.counter = &done, .quiet = true}).check();
        ++posted;
        if (job.epoch() == 0 && job.rank() == 1 && step == 5) job.revoke();
        job.world().barrier();
        job.endpoint().send(other, 1, sennit::bytes_of(mine), {.counter = &done, .quiet = true}).check();
        ++posted;
        if (argv[1][0] == 'r') failed = done.errors();
        for (sennit::Status status; !(status = done.wait(posted - failed, std::chrono::seconds(10))).ok();) {
          if (status == sennit::Errc::timed_out) std::puts("waits"), std::exit(0);
          failed = done.errors();
        }
      }
      job.finish();
      return std::puts("done"), 0;
    } catch (const sennit::PeerFailed&) {
      job.recover();
    }
  }
}
