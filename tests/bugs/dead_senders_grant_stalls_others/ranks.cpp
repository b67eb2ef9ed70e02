// ranks FOLDER: all write to rank 0. Rank 1 begins when FOLDER/go exists, and prints the milliseconds of its slowest
// write. The others stream until they are killed.
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <sennit/sennit.hpp>

int main(int, char** argv) {
  using Clock = std::chrono::steady_clock;
  const std::string folder = argv[1];
  sennit::Job job = sennit::Job::join();
  std::vector<char> memory(8 << 20);
  const sennit::MemoryRegion region(job.domain(), memory);
  const sennit::RemoteAddress target = job.all_gather(region.remote())[0];
  std::ofstream(folder + "/pid" + std::to_string(job.rank())) << getpid() << '\n';
  const auto write = [&](std::size_t size) {
    job.endpoint().async_write(sennit::Peer(0), target, {memory.data(), size}).wait().check();
  };
  while (job.rank() == 0) pause();
  while (job.rank() > 1) write(memory.size());
  while (access((folder + "/go").c_str(), F_OK) != 0) usleep(10'000);
  Clock::duration slowest{};
  for (const auto end = Clock::now() + std::chrono::seconds(2); Clock::now() < end;) {
    const auto began = Clock::now();
    write(200'000);
    slowest = std::max(slowest, Clock::now() - began);
  }
  std::printf("%ld\n", slowest / std::chrono::milliseconds(1));
  std::fflush(stdout);
  _exit(0);
}
