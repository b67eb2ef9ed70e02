// One rank of one of several jobs that follow each other at a root. STAGE is a letter that stands for the job's input,
// and each scenario prints which stages' ranks it has worked with.
#include <fmt/core.h>
#include <unistd.h>

#include <map>
#include <sennit/sennit.hpp>
#include <thread>

#include "rank_support.hpp"

using namespace sennit;
using namespace sennit::test;
using namespace std::chrono_literals;

namespace {

constexpr Tag kTag = 7;

bool survives() { return number_in("SURVIVE", 0) != 0; }

std::string all_stages(Job& job, char stage) {
  const std::vector<char> all = job.all_gather(stage);
  return {all.begin(), all.end()};
}

void gather(Job& job, char stage) {
  fmt::print("stages {}\n", all_stages(job, stage));
  job.barrier();
}

void listen(Job& job, char stage, Duration time) {
  static char got = 0;
  job.endpoint().receive(kAnyPeer, kTag, bytes_of(got)).check();
  const auto done = job.queue().next(time);
  if (done && done->status.ok()) fmt::print("{} heard {} from rank {}\n", stage, got, static_cast<int>(done->peer));
}

void report(Job& job, char stage) { job.endpoint().async_send(Peer(0), kTag, bytes_of(stage)).wait().check(); }

/// Rank 0 takes the others' results as they come. In stage A, rank 2 is slow.
void collect(Job& job, char stage) {
  if (job.rank() == 2 && stage == 'A') std::this_thread::sleep_for(6s);
  if (job.rank() != 0) return report(job, stage);
  for (int i = 1; i < job.size(); ++i) listen(job, stage, 30s);
}

/// Rank 1 reports and ends in order. In stage A, rank 0 stays for 3 s more.
void linger(Job& job, char stage) {
  job.rank() == 1 ? report(job, stage) : listen(job, stage, 15s);
  if (survives()) job.finish();
  if (job.rank() == 0 && stage == 'A') listen(job, stage, 3s);
}

/// Rank 1 reports and leaves by `_exit(STATUS)`. In stage A, rank 0 listens on, and may ask for a restart.
void leave(Job& job, char stage) {
  if (job.rank() == 1) {
    report(job, stage);
    job.endpoint().close();
    _exit(number_in("STATUS", 0));
  }
  if (number_in("REFRESH", 0) != 0) job.refresh();
  listen(job, stage, 30s);
  if (stage != 'A') return;
  try {
    if (survives()) job.recover({.wait_for_replacements = 3s});
  } catch (const Error& error) {
    fmt::print("no recovery: {}\n", error.what());
  }
  listen(job, stage, 3s);
}

/// Rank 1 crashes once, and the others wait until it is back.
void mend(Job& job, char stage) {
  while (true) {
    try {
      const std::string stages = all_stages(job, stage);
      if (job.epoch() == 0 && job.rank() == 1) _exit(1);
      job.barrier();
      return fmt::print("stages {}\n", stages);
    } catch (const PeerFailed&) {
      if (survives()) job.recover();
      while (!survives() && job.refresh().empty()) std::this_thread::sleep_for(50ms);
    }
  }
}

}  // namespace

int main(int, char** argv) try {
  const std::map<std::string, void (*)(Job&, char)> scenarios{
      {"gather", gather}, {"collect", collect}, {"linger", linger}, {"leave", leave}, {"mend", mend}};
  const char* const stage = std::getenv("STAGE");
  if (stage == nullptr) return 2;
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join({.timeout = std::chrono::seconds(number_in("JOIN_SECONDS", 60)), .survive = survives()});
  scenarios.at(argv[1])(job, stage[0]);
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 3;
}
