// Rank 0 stops, and with it the bootstrap server. Rank 1 exits with a region in a static object, and rank 2 reads that
// half a second after the object was destroyed.
#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <sennit/sennit.hpp>
using namespace sennit;

struct Memory {
  ~Memory() { close(creat(std::getenv("GONE"), 0600)); }
  std::vector<std::byte> bytes{4096};
};

int main() {
  Job job = Job::join();
  std::optional<MemoryRegion> region;
  if (job.rank() == 1) {
    static Memory memory;
    region.emplace(job.domain(), memory.bytes);
  }
  const auto keys = job.all_gather(region ? region->remote() : RemoteAddress{});
  if (job.rank() == 0) usleep(200'000), std::raise(SIGSTOP);
  if (job.rank() == 1) usleep(700'000), std::exit(0);
  static std::byte got[64];
  if (!job.endpoint().async_read(Peer(1), keys[1], got).wait().status.ok()) return 2;
  while (access(std::getenv("GONE"), F_OK) != 0) usleep(1000);
  usleep(500'000);
  const Status status = job.endpoint().async_read(Peer(1), keys[1], got).wait().status;
  std::printf("a read of memory that had been freed ended with: %s\n", status.describe().c_str());
  std::fflush(stdout);
  _exit(status.ok());
}
