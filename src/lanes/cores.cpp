#include "lanes/cores.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>
#include <utility>

#include "base/clock.hpp"
#include "base/uncancelable.hpp"
#include "lanes/crew.hpp"

namespace sennit::lanes {
namespace {

// Less than the time slice of a thread that computes, and more than the kernel's own threads stay.
constexpr Duration kLongVisit = std::chrono::microseconds(700);

std::string first_line_of(const std::filesystem::path& file) {
  std::string line;
  std::getline(std::ifstream(file), line);
  return line;
}

std::size_t cores_in_control_groups() {
  std::size_t cores = cores_in_quota(first_line_of("/sys/fs/cgroup/cpu/cpu.cfs_quota_us") + ' ' +
                                     first_line_of("/sys/fs/cgroup/cpu/cpu.cfs_period_us"));
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::/")) continue;
    for (std::filesystem::path group = line.substr(4);; group = group.parent_path()) {
      cores = std::min(cores, cores_in_quota(first_line_of("/sys/fs/cgroup" / group / "cpu.max")));
      if (!group.has_relative_path()) break;
    }
  }
  return cores;
}

}  // namespace

std::size_t cores_in_quota(std::string_view text) {
  long quota = 0, period = 0;
  std::istringstream(std::string(text)) >> quota >> period;
  return quota > 0 && period > 0 ? std::max(quota / period, 1L) : SIZE_MAX;
}

std::size_t usable_cores() {
  const Uncancelable uncancelable;
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) return 1;
  return std::min<std::size_t>(CPU_COUNT(&allowed), cores_in_control_groups());
}

// Beyond four, lanes gain only where the peer has as many cores again, and it may be on this machine.
std::size_t lanes_for(std::size_t cores, std::size_t setting) {
  return std::min({setting != 0 ? setting : std::clamp<std::size_t>(cores / 2, 4, 8), cores, kMostLanes});
}

bool machine_has_room() {
  const Uncancelable uncancelable;
  std::string average;
  long running = 0;
  std::istringstream(first_line_of("/proc/loadavg")) >> average >> average >> average >> running;
  return running != 0 && 3 * running <= 2L * get_nprocs();
}

long CoreWatch::count_preemptions() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

bool CoreWatch::is_wanted() {
  for (int offers = 0; offers < 2; ++offers) {
    sched_yield();
    const long preemptions_before = std::exchange(preemptions_, count_preemptions());
    const Time asked_before = std::exchange(asked_at_, now());
    if (preemptions_ == preemptions_before) return false;
    if (asked_at_ - asked_before > kLongVisit) break;
  }
  return true;
}

}  // namespace sennit::lanes
