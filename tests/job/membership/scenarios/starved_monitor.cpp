// Rank 1 of a surviving job has no memory for two seconds, in which rank 0 revokes the epoch.
// With "fed", the control, its allocations do not fail.
#include "scenario/parts.hpp"

using namespace scenario;

static std::atomic<bool> starved = false;

void* operator new(std::size_t size) {
  void* memory = starved ? nullptr : std::malloc(size);
  return memory != nullptr ? memory : throw std::bad_alloc();
}

int main(int, char** arguments) {
  Job job = Job::join({.survive = true});
  job.barrier();
  if (job.rank() == 0) {
    sleep(1);
    job.revoke();
    sleep(2);
  } else {
    starved = std::string_view(arguments[1]) != "fed";
    sleep(2);
    starved = false;
    std::printf("rank 1 is still running\n");
    std::fflush(stdout);
  }
  _exit(0);
}
