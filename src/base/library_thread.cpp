#include "base/library_thread.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <system_error>

#include "sennit/status.hpp"

namespace sennit {

std::jthread start_library_thread(const char* name, std::function<void()> body) try {
  const SignalsBlocked blocked;
  std::jthread thread(std::move(body));
  pthread_setname_np(thread.native_handle(), name);
  return thread;
} catch (const std::system_error& error) {
  throw Error(Errc::out_of_resources,
              fmt::format("cannot start the thread {}: {} (see `ulimit -u`)", name, error.code().message()));
}

}  // namespace sennit
