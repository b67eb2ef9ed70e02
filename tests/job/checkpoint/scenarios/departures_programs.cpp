#include <cstdio>
#include <thread>

#include "scenario/program.hpp"
#include "sennit/sennit.hpp"

// Rank 1 returns 1 while the others read its region. With the argument "pending", it has begun a barrier.
SENNIT_PROGRAM(returns_amid_reads) {
  using namespace std::chrono_literals;
  sennit::Job job = sennit::Job::join({.survive = true});
  sennit::Checkpoint checkpoint(job);
  sennit::Request all_done;
  const sennit::MemoryRegion region = job.domain().allocate(4096);
  for (int saved = 0, value = 0;; job.recover()) {
    try {
      if (!checkpoint.restore({{"saved", saved}}) && job.epoch() == 0) checkpoint.save({{"saved", saved = 7}});
      const sennit::RemoteAddress source = job.all_gather(region.remote())[1];
      if (job.rank() == 1 && job.epoch() == 0) {
        if (std::string_view(argv[1]) == "pending") all_done = job.world().async_barrier();
        std::this_thread::sleep_for(200ms);
        return 1;
      }
      for (int read = 0; read < 200; ++read, std::this_thread::sleep_for(5ms))
        job.endpoint().async_read(sennit::Peer(1), source, sennit::bytes_of(value)).wait().check();
      all_done = job.world().async_barrier();
      all_done.wait().check();
      job.finish();
      dprintf(1, "finished with %d\n", saved);
      return 0;
    } catch (const sennit::PeerFailed&) {
      continue;
    }
  }
}
