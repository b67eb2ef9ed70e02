// guard-clock PID: measures, in the background, how much time that process and its descendants lose because others use
// their cores. A guard against a stall does not count that time. Sleeping, running and waiting for each other all
// count.
#include <fcntl.h>
#include <sched.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <string>

#include "guards/companion.hpp"

namespace sennit::test {
namespace {

using Seconds = std::chrono::duration<double>;

/// A thread that begins and ends between two samples is missed, so its waiting is not excused.
constexpr std::chrono::milliseconds kSamplePeriod{500};

struct ThreadTimes {
  std::chrono::nanoseconds running{}, waiting{};
};
using Threads = std::map<std::string, ThreadTimes>;

void add_threads_below(const std::string& process, Threads& threads) {
  std::error_code gone;
  for (std::filesystem::directory_iterator thread("/proc/" + process + "/task", gone), end; !gone && thread != end;
       thread.increment(gone)) {
    std::int64_t running = 0, waiting = 0;
    if (std::ifstream(thread->path() / "schedstat") >> running >> waiting) {
      threads[thread->path()] = {std::chrono::nanoseconds(running), std::chrono::nanoseconds(waiting)};
    }
    std::ifstream children(thread->path() / "children");
    for (std::string child; children >> child;) add_threads_below(child, threads);
  }
}

/// The sum, over the cores that this process may use, of the time in which they were not idle, plus a constant.
Seconds busy_time(Seconds now) {
  cpu_set_t ours;
  sched_getaffinity(0, sizeof ours, &ours);
  Seconds busy{};
  std::ifstream stat("/proc/stat");
  std::string line;
  std::getline(stat, line);  // The sums over all cores.
  while (std::getline(stat, line)) {
    int core = 0;
    double idle = 0, iowait = 0;
    if (std::sscanf(line.c_str(), "cpu%d %*u %*u %*u %lf %lf", &core, &idle, &iowait) != 3) break;
    if (CPU_ISSET(core, &ours)) busy += now - Seconds((idle + iowait) / double(sysconf(_SC_CLK_TCK)));
  }
  return busy;
}

struct Sample {
  explicit Sample(const std::string& root) { add_threads_below(root, threads); }

  Seconds time = std::chrono::steady_clock::now().time_since_epoch();
  Seconds busy = busy_time(time);
  Threads threads;
};

/// How much sooner the threads would have got as far on an idle machine.
Seconds lost_between(const Sample& before, const Sample& after) {
  Seconds running{}, waiting{};
  for (const auto& [name, times] : after.threads) {
    const auto known = before.threads.find(name);
    const ThreadTimes earlier = known == before.threads.end() ? ThreadTimes{} : known->second;
    running += times.running - earlier.running;
    waiting += times.waiting - earlier.waiting;
  }
  const Seconds elapsed = after.time - before.time, used_by_others = after.busy - before.busy - running;
  const Seconds denied = std::max(Seconds{}, std::min(waiting, used_by_others));
  // Threads that would have run side by side lose the same time only once.
  return elapsed * (denied / std::max(elapsed, running + denied));
}

void record(const char* path, Seconds lost) {
  const int file = open(path, O_WRONLY);          // The test may have ended meanwhile, and removed it.
  dprintf(file, "%15.0f\n", lost.count() * 1e6);  // In place, so that a reader never finds the file empty.
  close(file);
}

void measure(const std::string& root, int descriptor, const char* path) {
  Seconds lost{};
  for (Sample before(root); outlives(descriptor, kSamplePeriod);) {
    Sample after(root);
    lost += lost_between(before, after);
    record(path, lost);
    before = std::move(after);
  }
}

}  // namespace
}  // namespace sennit::test

int main(int argc, char** argv) {
  using namespace sennit::test;
  const char* path = std::getenv(kGuardClockVariable);
  if (argc != 2 || path == nullptr) return std::fputs("usage: GUARD_CLOCK=FILE guard-clock PID\n", stderr), 2;
  std::ofstream(path) << "0\n";
  if (accompany(std::atoi(argv[1]), [&](int descriptor) { measure(argv[1], descriptor, path); })) return 0;
  return std::perror("guard-clock cannot follow that process"), 1;
}
