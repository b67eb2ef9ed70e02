// Rank 1 sends STAGE to rank 0, and leaves by `_exit(STATUS)`. In stage A, rank 0 listens for 3 s more. With REFRESH or
// SURVIVE it asks for a restart of rank 1. The arguments only make the command.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <sennit/sennit.hpp>
using namespace std::chrono_literals;

int main() {
  const char stage = std::getenv("STAGE")[0];
  const bool survive = std::getenv("SURVIVE") != nullptr;
  sennit::Job job = sennit::Job::join({.timeout = 30s, .survive = survive});
  if (std::getenv("REFRESH") != nullptr && job.rank() == 0) job.refresh();
  static char got;
  const auto listen = [&](sennit::Duration time) {
    job.endpoint().receive(sennit::kAnyPeer, 7, sennit::bytes_of(got)).check();
    const auto done = job.queue().next(time);
    if (done && done->status.ok()) std::printf("stage %c received from stage %c\n", stage, got);
  };
  if (job.rank() == 1) {
    job.endpoint().async_send(sennit::Peer(0), 7, sennit::bytes_of(stage)).wait().check();
    job.endpoint().close();
    _exit(std::getenv("STATUS") != nullptr ? 1 : 0);
  }
  listen(30s);
  if (stage == 'A' && survive) try {
      job.recover({.wait_for_replacements = 3s});
    } catch (const sennit::Error&) {
    }
  if (stage == 'A') listen(3s);
}
