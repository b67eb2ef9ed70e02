#include "fabric/helper_thread.hpp"

#include "base/library_thread.hpp"

namespace sennit::fabric {
namespace {

thread_local bool in_helper = false;

}  // namespace

HelperThread::HelperThread(std::function<void()> body)
    : thread_(start_library_thread(
          "sennit-helper",
          [body = std::move(body)] {
            in_helper = true;
            body();
          },
          BesideRealTime::preempt)) {}

bool HelperThread::is_current() { return in_helper; }

}  // namespace sennit::fabric
