// A thread that takes its first lock after the program's slow handler has ended is that of the exit's last step.
// It sleeps before each of its first locks.
#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>

static std::atomic<bool> has_slept;

extern "C" unsigned sleep(unsigned seconds) {
  usleep(seconds * 1'000'000);
  has_slept = seconds != 0;
  return 0;
}

extern "C" int pthread_mutex_lock(pthread_mutex_t* mutex) {
  static thread_local int delays = has_slept ? 20 : 0;
  static const auto lock = reinterpret_cast<int (*)(pthread_mutex_t*)>(dlsym(RTLD_NEXT, "pthread_mutex_lock"));
  if (delays > 0) --delays, usleep(50'000);
  return lock(mutex);
}
