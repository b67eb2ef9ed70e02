#pragma once

#include <atomic>

#include "messaging/transfer/inject_ledger.hpp"
#include "sennit/endpoint.hpp"

namespace sennit::fabric {

/// The calling thread's number. Unlike a thread's id, it is not used again when the thread has ended.
inline messaging::ThreadNumber this_thread_number() {
  static std::atomic<std::uint32_t> threads = 0;
  thread_local std::uint32_t number = 0;
  if (number == 0) [[unlikely]] {
    number = ++threads;
  }
  return messaging::ThreadNumber{number};
}

/// Whether the calling thread has ever posted an inject or a buffered send on an endpoint of this kind. Those of the
/// library's own count apart, since a collective injects there.
inline bool& this_thread_injects(const EndpointOptions& kind) {
  static constinit thread_local bool on_own = false, on_others = false;
  return kind.buffers_outlast_exit ? on_own : on_others;
}

/// The calling thread's number, for a post that only `flush` will report on.
inline messaging::ThreadNumber this_thread_as_poster(const EndpointOptions& kind) {
  this_thread_injects(kind) = true;
  return this_thread_number();
}

}  // namespace sennit::fabric
