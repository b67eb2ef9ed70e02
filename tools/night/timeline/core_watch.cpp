#include "night/timeline/core_watch.hpp"

#include <unistd.h>

#include <fstream>
#include <sstream>

#include "base/clock.hpp"

namespace sennit::night {
namespace {

/// The kernel counts in ticks of 10 ms, so reading more often would tell little more.
constexpr std::chrono::milliseconds kWatchPeriod{20};

}  // namespace

Meter<kCoreUses>::Reading read_core_use(std::istream& stat, const cpu_set_t& cores) {
  // User, nice, system, idle, iowait, irq, softirq and steal.
  constexpr std::array kColumns = {kBusy, kBusy, kBusy, kIdle, kDisk, kBusy, kBusy, kStolen};
  const auto ticks_per_second = static_cast<double>(sysconf(_SC_CLK_TCK));
  Meter<kCoreUses>::Reading use{};
  for (std::string line; std::getline(stat, line) && line.starts_with("cpu");) {
    if (line.starts_with("cpu ")) continue;
    std::istringstream fields(line.substr(3));
    std::uint64_t core = 0, ticks = 0;
    if (!(fields >> core) || !CPU_ISSET(core, &cores)) continue;
    for (const CoreUse column : kColumns) {
      if (fields >> ticks) use[column] += static_cast<double>(ticks) / ticks_per_second;
    }
  }
  return use;
}

CoreWatch::CoreWatch()
    : thread_([this](const std::stop_token& stop) {
        cpu_set_t cores{};
        if (sched_getaffinity(getppid(), sizeof cores, &cores) != 0) sched_getaffinity(0, sizeof cores, &cores);
        for (;; std::this_thread::sleep_for(kWatchPeriod)) {
          const bool last = stop.stop_requested();
          std::ifstream stat("/proc/stat");
          const auto use = read_core_use(stat, cores);
          meter_.add(now(), use);
          if (last) return;
        }
      }) {}

const Meter<kCoreUses>& CoreWatch::stop() {
  thread_ = {};
  return meter_;
}

}  // namespace sennit::night
