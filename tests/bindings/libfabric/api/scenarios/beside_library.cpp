// Rank 1 has a region of its job in a static vector, and an endpoint of libfabric. It exits with an inject pending to
// an endpoint that has stopped, so the plug-in lingers. Five seconds later rank 0 reads the region.

#include "side.hpp"

using namespace scenario;

static std::vector<std::uint64_t> table(8, 42);

int main() {
  int line[2];
  MUST(pipe(line));
  const pid_t stopped = fork();
  if (stopped == 0) {
    const Side side = Side().enable();
    MUST(write(line[1], side.name.data(), side.name.size()));
    raise(SIGSTOP);
    _exit(0);
  }
  waitpid(stopped, nullptr, WUNTRACED);
  Job job = Job::join();
  const MemoryRegion region(job.domain(), table);
  const RemoteAddress remote = job.all_gather(region.remote())[1];
  const std::vector<pid_t> all_stopped = job.all_gather(stopped);

  if (job.rank() == 1) {
    Side side = Side().enable();
    auto address = side.name;
    MUST(read(line[0], address.data(), address.size()));
    side.insert(address);
    MUST(fi_tinject(side.endpoint, "goodbye", 8, side.peer, 1));
    job.barrier();
    std::exit(0);
  }
  job.barrier();
  sleep(5);
  std::uint64_t value = 0;
  const bool read = job.endpoint().async_read(Peer(1), remote, bytes_of(value)).wait().status.ok();
  for (const pid_t each : all_stopped) kill(each, SIGKILL);
  std::printf("%s: a read %s with %#lx (the table held 0x2a)\n", read && value != 42 ? "WRONG" : "right",
              read ? "succeeded" : "failed", value);
}
