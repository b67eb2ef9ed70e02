// ring plain|clears: three ranks pass a value round, and wait on a counter. Rank 2 is killed once.
#include <csignal>
#include <cstdio>
#include <string>

#include "sennit/sennit.hpp"

int main(int, char** argv) {
  sennit::Job job = sennit::Job::join({.survive = true});
  sennit::Counter done(job.domain());
  long mine = 1, left = 0, right = 0;
  while (job.epoch() < 200) {
    try {
      const auto next = sennit::Peer((job.rank() + 1) % 3), last = sennit::Peer((job.rank() + 2) % 3);
      if (argv[1] == std::string("clears")) done.set_errors(0);
      for (int step = 0; step < 100; ++step) {
        if (job.epoch() == 0 && job.rank() == 2 && step == 50) raise(SIGKILL);
        const auto base = done.value();
        sennit::Endpoint& endpoint = job.endpoint();
        endpoint.receive(last, 1, sennit::bytes_of(left), {.counter = &done, .quiet = true}).check();
        endpoint.receive(next, 2, sennit::bytes_of(right), {.counter = &done, .quiet = true}).check();
        mine = job.world().all_reduce(mine, sennit::ReduceOp::max);
        endpoint.send(next, 1, sennit::bytes_of(mine), {.counter = &done, .quiet = true}).check();
        endpoint.send(last, 2, sennit::bytes_of(mine), {.counter = &done, .quiet = true}).check();
        done.wait(base + 4).check();
      }
      job.finish();
      break;
    } catch (const sennit::PeerFailed&) {
      job.recover();
    }
  }
  if (job.rank() == 0) std::printf("%u\n", job.epoch());
}
