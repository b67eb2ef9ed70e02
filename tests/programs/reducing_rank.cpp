// One rank of a job that reduces for longer than the peer timeout. Its argument is `plain` or `surviving`.
#include <fmt/core.h>

#include <sennit/sennit.hpp>
#include <thread>

using namespace sennit;
using namespace std::chrono_literals;

int main(int, char** argv) try {
  const bool survive = std::string_view(argv[1]) == "surviving";
  Job job = Job::join({.survive = survive});
  job.barrier();
  if (job.rank() == 0) fmt::print(stderr, "joined\n");
  const Time end = std::chrono::steady_clock::now() + Settings().peer_timeout + 4s;
  while (job.world().all_reduce(std::chrono::steady_clock::now() < end ? 1 : 0) != 0) std::this_thread::sleep_for(50ms);
  if (survive) job.finish();
  fmt::print("ok {} of {}\n", job.rank(), job.size());
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 3;
}
