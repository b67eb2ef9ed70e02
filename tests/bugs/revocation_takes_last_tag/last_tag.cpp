// last_tag TAG BYTES: in each round rank 1 sends a message that rank 0 never receives. Rank 0 revokes the epoch, and
// reads its queue. With a third argument, rank 2 is killed in place of that.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <string>

#include "sennit/sennit.hpp"

using namespace std::chrono_literals;

int main(int argc, char** argv) {
  sennit::Job job = sennit::Job::join({.survive = true});
  const sennit::Tag tag = std::stoul(argv[1], nullptr, 0);
  const std::vector<char> data(std::stoul(argv[2]));
  const bool kills = argc > 3;
  while (job.epoch() < 10) {
    job.barrier();
    if (job.rank() == 1) {
      const sennit::Status status = job.endpoint().async_send(sennit::Peer(0), tag, data).wait().status;
      std::printf("send: %s\n", std::string(sennit::name(status.code())).c_str());
    } else if (job.rank() == 0) {
      usleep(100'000);
      if (!kills) job.revoke();
      bool told = false;
      while (const auto completion = job.queue().next(told ? 0s : 1s)) {
        told |= completion->status == sennit::Errc::revoked;
        if (completion->status != sennit::Errc::revoked) std::printf("unasked: %s\n", completion->describe().c_str());
      }
      std::printf("queue: %s\n", told ? "told" : "silent");
    } else {
      usleep(200'000);
      if (kills) raise(SIGKILL);
    }
    std::fflush(stdout);
    job.recover();
  }
  job.finish();
}
