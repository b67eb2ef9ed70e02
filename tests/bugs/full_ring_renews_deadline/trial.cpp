// Two ranks of one machine. Rank 1 stops for good, and rank 0 posts an atomic to it. 7.5 s later rank 0 also posts a
// write of BYTES, which rank 1 cannot see either. The atomic must fail within 10 s.
#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>
#include <thread>

using namespace sennit;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  Job job = Job::join();
  std::vector<char> memory(8 << 20);
  const MemoryRegion region(job.domain(), memory);
  const RemoteAddress remote = job.all_gather(region.remote())[1];
  const pid_t other = job.all_gather(getpid())[1];
  if (job.rank() == 1) pause();

  std::uint64_t before = 0;
  job.endpoint().async_fetch_add(Peer(1), remote, 1, before).wait().check();
  kill(other, SIGSTOP);
  std::this_thread::sleep_for(100ms);
  const auto start = std::chrono::steady_clock::now();
  Request atomic = job.endpoint().async_fetch_add(Peer(1), remote, 1, before);
  atomic.wait(7500ms);
  Request write = job.endpoint().async_write(Peer(1), remote, {memory.data(), std::stoul(arguments[1])});
  const Errc code = atomic.wait(30s).status.code();
  const double seconds = to_seconds(std::chrono::steady_clock::now() - start);
  std::printf("%s: over %s, with a later write of %s bytes, an atomic to a stopped peer ended as %s after %.1f s\n",
              seconds <= 10 ? "in time" : "LATE", job.endpoint().route(Peer(1))->c_str(), arguments[1],
              name(code).data(), seconds);
  std::fflush(stdout), kill(other, SIGKILL), _exit(0);
}
