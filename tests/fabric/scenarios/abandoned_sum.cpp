// Rank 1 starts an all-reduce of a static vector and exits, which destroys that. A handler then takes two seconds, and
// meanwhile rank 0 makes the call.
#include "scenario/parts.hpp"

using namespace scenario;

static bool is_slow;
// It is destroyed after the vectors.
static struct Slow {
  ~Slow() { sleep(is_slow ? 2 : 0); }
} slow;
static std::vector<std::uint64_t> in(10'000, 21), out(10'000);

int main() {
  Job job = Job::join();
  is_slow = job.rank() == 1;
  job.barrier();
  if (job.rank() == 0) usleep(500'000);
  Request request = job.world().async_all_reduce(in, out);
  if (job.rank() == 1) std::exit(0);
  const bool ok = request.wait().status.ok();
  const bool wrong = ok && std::ranges::count(out, 42) != std::ssize(out);
  std::printf("%s: the call %s\n", wrong ? "WRONG" : "right",
              wrong ? "succeeded with a wrong sum"
              : ok  ? "succeeded"
                    : "failed");
}
