// The ranks' own reduction calls `exit` while they compute, and so on the library's thread. The job is static.
#include <unistd.h>

#include <cstdlib>
#include <sennit/sennit.hpp>

using namespace sennit;

int main() {
  static Job job = Job::join();
  const auto give_up = [](void*, const void*, const void*, std::size_t) {
    if (gettid() != getpid()) std::exit(7);
  };
  std::vector<int> values(10);
  sleep(job.rank());  // So that rank 0 has left the call when the other's values come.
  const Request call = job.world().async_all_reduce(values, values, Reduction(give_up, element_type_of<int>()));
  while (true) pause();
}
