// interrupted first|second: rank 1's `on_wait` takes a second, as a prompt or a handler may, and throws. Rank 0 comes
// to the save meanwhile. Rank 1 then calls `abort` too, and stays.
#include <unistd.h>

#include <cstdio>
#include <string>

#include "sennit/checkpoint.hpp"

int main(int, char** argv) {
  sennit::Job job = sennit::Job::join();
  sennit::Checkpoint checkpoint(job);
  int step = 1, bye = 0;
  if (argv[1] == std::string("second")) checkpoint.save({{"step", step}});
  job.barrier();
  if (job.rank() == 1) {
    try {
      checkpoint.save({{"step", step}}, [] { sleep(1), throw std::runtime_error("interrupted"); });
    } catch (const std::runtime_error&) {
      checkpoint.abort();
    }
    const auto answer =
        job.endpoint().async_receive(sennit::Peer(0), 1, sennit::bytes_of(bye)).wait(std::chrono::seconds(20));
    std::puts(answer.status.ok() ? "rank 0's save has ended" : "rank 0 still waits in its save after 20 s");
    return 0;
  }
  usleep(600'000);
  try {
    checkpoint.save({{"step", step}});
  } catch (const sennit::Error& error) {
    std::fprintf(stderr, "%s\n", error.what());
  }
  job.endpoint().async_send(sennit::Peer(1), 1, sennit::bytes_of(bye)).wait();
}
