#include "idle_cores.hpp"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <unistd.h>

extern "C" int getrusage(int who, rusage* usage) noexcept {
  const auto result = static_cast<int>(syscall(SYS_getrusage, who, usage));
  if (sennit::test::CoresSeemIdle::pretends) usage->ru_nivcsw = 0;
  return result;
}

extern "C" int get_nprocs() noexcept {
  return sennit::test::CoresSeemIdle::pretends ? 1 << 20 : static_cast<int>(sysconf(_SC_NPROCESSORS_ONLN));
}
