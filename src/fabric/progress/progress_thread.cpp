#include "fabric/progress/progress_thread.hpp"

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

}  // namespace sennit::fabric
