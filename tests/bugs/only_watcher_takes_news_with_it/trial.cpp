// Twelve ranks, each a machine of its own. Rank 11 stops for good, and the others begin an all-reduce of one number.
// 8 s into it, the rank that the argument names stops too. The call must fail on the rest within 10 s.
#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>
#include <thread>

using namespace sennit;

int main(int, char** arguments) {
  Settings settings = Settings::from_environment();
  settings.interface = "127.0.0." + std::to_string(1 + std::atoi(std::getenv("SENNIT_JOB_RANK")));
  Job job = Job::join({.settings = settings});
  job.barrier(), sleep(1);
  if (job.rank() == 11) raise(SIGSTOP);
  if (job.rank() == std::atoi(arguments[1])) std::thread([] { sleep(8), raise(SIGSTOP); }).detach();
  const auto start = std::chrono::steady_clock::now();
  try {
    (void)job.world().all_reduce(1);
  } catch (const PeerFailed& failure) {
    std::printf("%.1f s, and blamed rank %d\n", to_seconds(std::chrono::steady_clock::now() - start),
                failure.rank().value_or(-1));
    std::fflush(stdout);
  }
}
