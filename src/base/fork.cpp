#include "base/fork.hpp"

#include <pthread.h>
#include <sys/mman.h>

#include <mutex>

#include "sennit/status.hpp"

namespace sennit {
namespace {

constinit std::mutex fork_mutex;
/// The highest number that this process or an ancestor has drawn.
constinit std::atomic<std::uint32_t> last_generation = 0;

}  // namespace

constinit OwningProcess::WipedPage OwningProcess::current{};

const int OwningProcess::watching_forks = [] {
  madvise(&current, sizeof current, MADV_WIPEONFORK);
  return pthread_atfork([] { fork_mutex.lock(); }, [] { fork_mutex.unlock(); },
                        [] {
                          current.generation = 0;  // Linux before 4.14 has not done so, nor have some emulators.
                          fork_mutex.unlock();
                        });
}();

std::uint32_t OwningProcess::own_generation() {
  std::uint32_t none = 0;
  if (current.generation == none) current.generation.compare_exchange_strong(none, ++last_generation);
  return current.generation;
}

ForksHeldOff::ForksHeldOff() { fork_mutex.lock(); }
ForksHeldOff::~ForksHeldOff() { fork_mutex.unlock(); }

void OwningProcess::refuse() {
  throw Error(Errc::closed, "a forked child cannot use what it inherited from its parent: open an endpoint of its own");
}

}  // namespace sennit
