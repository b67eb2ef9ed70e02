#pragma once

#include <atomic>

#include "messaging/transfer/inject_ledger.hpp"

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

/// Whether the calling thread has ever posted an inject or a buffered send.
inline constinit thread_local bool this_thread_injects = false;

/// The calling thread's number, for a post that only `flush` will report on.
inline messaging::ThreadNumber this_thread_as_poster() {
  this_thread_injects = true;
  return this_thread_number();
}

}  // namespace sennit::fabric
