// Linked into a rank, this makes the monitor's thread of its first process wait long for a core whenever it is woken.
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <ctime>
#include <string_view>

#include "rank_support.hpp"

extern "C" [[gnu::visibility("default")]] int ppoll(void* watched, unsigned long count, const timespec* timeout,
                                                    const sigset_t* mask) {
  timespec left = timeout != nullptr ? *timeout : timespec{};  // The kernel changes it.
  const long result = syscall(SYS_ppoll, watched, count, timeout != nullptr ? &left : nullptr, mask, NSIG / 8);
  static const bool is_late = sennit::test::number_in("SENNIT_JOB_RESTARTS", 0) == 0;
  std::array<char, 16> name{};
  if (result >= 0 && is_late && pthread_getname_np(pthread_self(), name.data(), name.size()) == 0 &&
      std::string_view(name.data()) == "sennit-monitor")
    usleep(300'000);
  return static_cast<int>(result);
}
