// One rank of a job whose joining never times out. With DIE_AFTER_US it is killed so long after it has begun to join,
// and does nothing more if it gets through. SURVIVE=1 joins with `survive`. It prints "ok RANK of SIZE" or its error.
// It then stays until the file LINGER_UNTIL exists.
#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <sennit/sennit.hpp>
#include <thread>

#include "rank_support.hpp"

using namespace sennit;
using namespace sennit::test;

int main() try {
  const std::chrono::microseconds life(number_in("DIE_AFTER_US", -1));
  const bool doomed = life.count() >= 0, survive = number_in("SURVIVE", 0) != 0;
  if (doomed) {
    std::thread([life] {
      std::this_thread::sleep_for(life);
      kill(getpid(), SIGKILL);
    }).detach();
  }
  Job job = Job::join({.timeout = kForever, .survive = survive});
  if (doomed) fmt::print(stderr, "joined\n");
  if (doomed) {
    for (;;) pause();
  }
  while (true) {
    try {
      job.barrier();
      if (survive) job.finish();
      break;
    } catch (const PeerFailed&) {
      if (!survive) throw;
      job.recover();
    }
  }
  fmt::print("ok {} of {}\n", job.rank(), job.size());
  const char* const file = std::getenv("LINGER_UNTIL");
  while (file != nullptr && access(file, F_OK) != 0) std::this_thread::sleep_for(std::chrono::milliseconds(20));
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 3;
}
