#include "base/library_thread.hpp"

#include <fmt/core.h>
#include <pthread.h>
#include <sched.h>

#include <cstring>
#include <future>
#include <system_error>

#include "sennit/status.hpp"

namespace sennit {
namespace {

constinit thread_local bool in_library_thread = false;

void avoid_starving(pthread_t thread, BesideRealTime scheduling) {
  const int policy = sched_getscheduler(0) & ~SCHED_RESET_ON_FORK;
  sched_param priority{};
  if ((policy != SCHED_FIFO && policy != SCHED_RR) || sched_getparam(0, &priority) != 0) return;
  ++priority.sched_priority;
  if (scheduling == BesideRealTime::preempt && pthread_setschedparam(thread, policy, &priority) == 0) return;
  priority.sched_priority = 0;
  pthread_setschedparam(thread, SCHED_OTHER, &priority);
  cpu_set_t every_core;  // The kernel narrows it to the process's control group.
  std::memset(&every_core, 0xff, sizeof every_core);
  pthread_setaffinity_np(thread, sizeof every_core, &every_core);
}

}  // namespace

std::jthread start_library_thread(const char* name, std::function<void()> body, BesideRealTime scheduling) try {
  const SignalsBlocked blocked;
  // The thread waits until it has been set up. The C library would apply the settings to us if it had already ended.
  std::promise<void> set_up;
  std::jthread thread([body = std::move(body), ready = set_up.get_future()] {
    ready.wait();
    in_library_thread = true;
    body();
  });
  pthread_setname_np(thread.native_handle(), name);
  avoid_starving(thread.native_handle(), scheduling);
  set_up.set_value();
  return thread;
} catch (const std::system_error& error) {
  throw Error(Errc::out_of_resources,
              fmt::format("cannot start the thread {}: {} (see `ulimit -u`)", name, error.code().message()));
}

bool is_library_thread() { return in_library_thread; }

}  // namespace sennit
