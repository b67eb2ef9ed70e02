#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>

#include "scenario/program.hpp"

// counting_ring anew|base|calm [clears]: three ranks pass a value round, and wait on a counter. Each step sets that
// anew, or counts from its value. Unless the ring is calm, rank 2 is killed once.
SENNIT_PROGRAM(counting_ring) {
  const std::string how = argv[1];
  sennit::Job job = sennit::Job::join({.survive = true});
  sennit::Counter done(job.domain());
  long mine = 1, left = 0, right = 0;
  while (job.epoch() < 200) {
    try {
      const auto next = sennit::Peer((job.rank() + 1) % 3), last = sennit::Peer((job.rank() + 2) % 3);
      if (argc > 2) done.set_errors(0);
      for (int step = 0; step < 100; ++step) {
        if (how != "calm" && job.epoch() == 0 && job.rank() == 2 && step == 50) raise(SIGKILL);
        if (how == "anew") done.set_value(0);
        const auto base = how == "anew" ? 0 : done.value();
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
  if (job.rank() == 0) std::printf("%u recoveries\n", job.epoch());
  return 0;
}

// running_total caches|rereads: two ranks exchange values, and wait on a counter that is never reset, for all that they
// have posted less what has failed. They read the errors when a wait fails, or also before each. One epoch is revoked.
SENNIT_PROGRAM(running_total) {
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
