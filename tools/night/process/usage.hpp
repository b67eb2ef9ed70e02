// What the operating system says that this process has used.
#pragma once

#include <algorithm>
#include <cstdint>
#include <ctime>
#include <fstream>
#include <string>

#include "sennit/time.hpp"

namespace sennit::night {

inline Duration cpu_time(clockid_t clock = CLOCK_PROCESS_CPUTIME_ID) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

/// One of the sizes that the kernel lists for this process.
inline std::uint64_t status_bytes(const char* label, const char* file = "/proc/self/status") {
  std::ifstream status(file);
  std::uint64_t kibibytes = 0;
  for (std::string word; status >> word && word != label;) {
  }
  status >> kibibytes;
  return kibibytes << 10;
}

/// The most memory that has been resident at once, shared pages and code included.
inline std::uint64_t peak_resident_bytes() { return status_bytes("VmHWM:"); }
/// What is resident now, without code and shared pages.
inline std::uint64_t private_resident_bytes() { return status_bytes("RssAnon:"); }
/// How much of the shared memory that is resident now is the share of the other processes that map it.
inline std::uint64_t others_resident_bytes() {
  const std::uint64_t all = status_bytes("RssShmem:");
  return all - std::min(all, status_bytes("Pss_Shmem:", "/proc/self/smaps_rollup"));
}

}  // namespace sennit::night
