#include "base/fork.hpp"

#include <pthread.h>

#include <mutex>

#include "sennit/status.hpp"

namespace sennit {
namespace {

constinit std::mutex fork_mutex;

}  // namespace

std::uint32_t OwningProcess::current_generation = 0;
const int OwningProcess::watching_forks = pthread_atfork([] { fork_mutex.lock(); }, [] { fork_mutex.unlock(); },
                                                         [] {
                                                           ++current_generation;
                                                           fork_mutex.unlock();
                                                         });

ForksHeldOff::ForksHeldOff() { fork_mutex.lock(); }
ForksHeldOff::~ForksHeldOff() { fork_mutex.unlock(); }

void OwningProcess::refuse() {
  throw Error(Errc::closed, "a forked child cannot use what it inherited from its parent: open an endpoint of its own");
}

}  // namespace sennit
