#include "job/checkpoint/spare_cores.hpp"

#include <sched.h>

#include <algorithm>
#include <atomic>

#include "base/library_thread.hpp"

namespace sennit::checkpoint {
namespace {

// Each thread costs the caller a start, and a few of them come near the speed of memory. See journal/cheap-commits.md.
constexpr std::size_t kMostThreads = 4;

std::size_t allowed_cores() {
  cpu_set_t cores;
  return ::sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

}  // namespace

ForEach on_spare_cores(std::size_t ranks_on_machine) {
  return [ranks_on_machine](std::size_t count, const std::function<void(std::size_t)>& work) {
    std::atomic<std::size_t> next = 0;
    const auto take_turns = [&] {
      for (std::size_t index = 0; (index = next++) < count;) work(index);
    };
    const std::size_t threads =
        count < 2
            ? 1
            : std::min({count, kMostThreads, allowed_cores(), std::thread::hardware_concurrency() / ranks_on_machine});
    std::vector<std::jthread> helpers;
    try {
      while (helpers.size() + 1 < threads) helpers.push_back(start_library_thread("sennit-copy", take_turns));
    } catch (const Error&) {
      return take_turns();  // The process may start no more threads.
    }
    take_turns();
  };
}

}  // namespace sennit::checkpoint
