// aborting first|second: rank 0 comes late to a save, and for two seconds its packets are lost. Meanwhile rank 1's
// `on_wait` calls `abort`, and throws nothing.
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>
#include <utility>

#include "sennit/checkpoint.hpp"

using namespace std::chrono_literals;

int main(int, char** argv) {
  sennit::JoinOptions options;
  options.settings.interface = std::atoi(std::getenv("SENNIT_JOB_RANK")) == 0 ? "127.0.0.1" : "127.0.0.2";
  sennit::Job job = sennit::Job::join(options);
  sennit::Checkpoint checkpoint(job);
  int step = 1, bye = 0;
  if (argv[1] == std::string("second")) checkpoint.save({{"step", step}});
  job.barrier();
  const auto began = std::chrono::steady_clock::now();
  std::jthread healer;
  if (job.rank() == 0) {
    std::this_thread::sleep_for(1s);
    if (std::system("nft add rule ip cut in ip daddr 127.0.0.2 drop") != 0) return 2;
    healer =
        std::jthread([] { std::this_thread::sleep_for(2s), std::ignore = std::system("nft flush chain ip cut in"); });
  }
  bool has_aborted = false;
  try {
    checkpoint.save({{"step", step}}, [&] {
      if (job.rank() == 1 && std::chrono::steady_clock::now() - began > 2s && !std::exchange(has_aborted, true))
        checkpoint.abort();
    });
  } catch (const sennit::Error& error) {
    std::fprintf(stderr, "%s\n", error.what());
  }
  if (job.rank() == 0) return job.endpoint().async_send(sennit::Peer(1), 1, sennit::bytes_of(bye)).wait(), 0;
  const auto answer = job.endpoint().async_receive(sennit::Peer(0), 1, sennit::bytes_of(bye)).wait(20s);
  std::puts(answer.status.ok() ? "rank 0's save has ended" : "rank 0 still waits in its save after 20 s");
}
