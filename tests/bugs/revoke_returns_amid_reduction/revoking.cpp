// Starts an all-reduce, revokes the epoch, and then reuses the buffer, as Job::revoke allows.
#include <unistd.h>
#include <algorithm>
#include <cstdio>
#include <sennit/sennit.hpp>
#include <string>
#include <vector>
int main(int, char** argv) {
  const bool waits = std::string(argv[1]) == "wait";
  sennit::Job job = sennit::Job::join({.survive = true});
  std::vector<double> data(1 << 19);
  int touched = 0;
  constexpr int kRounds = 150;
  for (int round = 0; round < kRounds; ++round) {
    std::ranges::fill(data, 1.0);
    try {
      job.barrier();
      sennit::Request request = job.world().async_all_reduce(data, data);
      usleep(round * 37 % 1500);
      if (round % job.size() != job.rank()) (void)request.wait();
      job.revoke();
      if (waits) (void)request.wait();
      for (std::size_t i = 0; i < data.size(); i += 1024) data[i] = -7.5;
      usleep(3000);
      (void)request.wait();
      for (std::size_t i = 0; i < data.size(); i += 1024) {
        if (data[i] == -7.5) continue;
        ++touched;
        break;
      }
    } catch (const sennit::PeerFailed&) {
    }
    job.recover();
  }
  std::printf("rank %d: the buffer changed after revoke in %d of %d rounds\n", job.rank(), touched, kRounds);
  job.finish();
}
