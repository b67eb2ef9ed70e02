#pragma once

#include <sched.h>

#include <istream>
#include <thread>

#include "night/timeline/record.hpp"

namespace sennit::night {

/// Sums the lines of /proc/stat for these cores.
Meter<kCoreUses>::Reading read_core_use(std::istream& stat, const cpu_set_t& cores);

/// A thread that reads what the cores are doing on which this process's launcher may run.
class CoreWatch {
 public:
  CoreWatch();
  /// Ends the thread.
  const Meter<kCoreUses>& stop();

 private:
  Meter<kCoreUses> meter_;
  std::jthread thread_;
};

}  // namespace sennit::night
