// A background process that lasts as long as another one, and that the other's parent and children do not see.
#pragma once

#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>

namespace sennit::test {

/// The variable that names the file in which `guard-clock` keeps the microseconds that it has excused so far.
inline constexpr const char* kGuardClockVariable = "GUARD_CLOCK";

/// Calls `body(descriptor)` in an orphan, whose only open file is that descriptor of `process`. Returns whether it
/// began.
template <class Body>
bool accompany(pid_t process, const Body& body) {
  const int descriptor = int(syscall(SYS_pidfd_open, process, 0));
  if (descriptor < 0) return false;
  const pid_t child = fork();
  if (child == 0) {
    if (const pid_t orphan = fork(); orphan != 0) _exit(orphan < 0);
    setsid();
    dup2(descriptor, 0);
    closefrom(1);  // Whoever reads the output of `process` must not wait for this one too.
    body(0);
    _exit(0);
  }
  close(descriptor);
  int status = -1;
  return child > 0 && waitpid(child, &status, 0) == child && status == 0;
}

/// Sleeps for that long, unless the process ends first.
inline bool outlives(int descriptor, std::chrono::microseconds time) {
  pollfd ended{descriptor, POLLIN, 0};
  return poll(&ended, 1, int(std::chrono::ceil<std::chrono::milliseconds>(time).count())) <= 0;
}

}  // namespace sennit::test
