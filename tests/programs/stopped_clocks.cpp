// Linked into a program, this makes a pause of over a second look like the suspension of a whole machine: no clock that
// the library could use to notice it counts the time.
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <ctime>
#include <mutex>

namespace {

constexpr long kSecond = 1'000'000'000;

std::mutex mutex;
long last_reading = 0, lost = 0;

timespec shifted(const timespec& time, long by) {
  const long sum = time.tv_sec * kSecond + time.tv_nsec + by;
  return {sum / kSecond, sum % kSecond};
}

long lost_so_far() {
  const std::scoped_lock lock(mutex);
  timespec time{};
  syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
  const long reading = time.tv_sec * kSecond + time.tv_nsec;
  if (last_reading != 0 && reading - last_reading > kSecond) lost += reading - last_reading;
  last_reading = reading;
  return lost;
}

}  // namespace

extern "C" [[gnu::visibility("default")]] int clock_gettime(clockid_t clock, timespec* time) {
  const bool stops = clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_BOOTTIME;
  const long by = stops ? -lost_so_far() : 0;
  const long result = syscall(SYS_clock_gettime, clock, time);
  *time = shifted(*time, by);
  return static_cast<int>(result);
}

extern "C" [[gnu::visibility("default")]] int timerfd_settime(int timer, int flags, const itimerspec* wanted,
                                                              itimerspec* old) {
  itimerspec real = *wanted;
  const bool armed = real.it_value.tv_sec != 0 || real.it_value.tv_nsec != 0;
  if (armed && (flags & TFD_TIMER_ABSTIME) != 0) real.it_value = shifted(real.it_value, lost_so_far());
  return static_cast<int>(syscall(SYS_timerfd_settime, timer, flags, &real, old));
}
