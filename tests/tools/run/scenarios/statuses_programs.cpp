#include <csignal>
#include <optional>
#include <thread>

#include "scenario/program.hpp"
#include "sennit/job.hpp"

// Rank 1 is killed, and rank 0 returns 1 four seconds later. With an argument, it has let go of its job before.
SENNIT_PROGRAM(fails_later) {
  std::optional job = sennit::Job::join();
  job->barrier();
  if (job->rank() == 1) {
    std::this_thread::sleep_for(std::chrono::seconds(2));
    std::raise(SIGKILL);
  }
  if (argc > 1) job.reset();
  std::this_thread::sleep_for(std::chrono::seconds(6));
  return 1;
}
