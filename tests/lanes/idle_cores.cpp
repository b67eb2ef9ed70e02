#include "idle_cores.hpp"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

extern "C" int getrusage(int who, rusage* usage) noexcept {
  const auto result = static_cast<int>(syscall(SYS_getrusage, who, usage));
  if (sennit::test::CoresSeemIdle::pretends) usage->ru_nivcsw = 0;
  return result;
}
