#include "fabric/progress/progress_thread.hpp"

#include <sched.h>

#include <utility>

#include "base/library_thread.hpp"

namespace sennit::fabric {
namespace {

thread_local bool in_progress_thread = false;

}  // namespace

ProgressThread::ProgressThread(std::function<void()> body)
    : thread_(start_library_thread(
          "sennit-progress",
          [body = std::move(body)] {
            in_progress_thread = true;
            body();
          },
          BesideRealTime::preempt)) {}

bool ProgressThread::is_current() { return in_progress_thread; }

void ProgressThread::set_preempting(bool preempting) {
  thread_local const bool is_ordinary = sched_getscheduler(0) == SCHED_OTHER;
  thread_local int chosen = SCHED_OTHER;
  if (!is_ordinary) return;
  const int before = std::exchange(chosen, preempting ? SCHED_OTHER : SCHED_BATCH);
  if (chosen == before) return;
  const sched_param priority{};
  sched_setscheduler(0, chosen, &priority);
}

}  // namespace sennit::fabric
