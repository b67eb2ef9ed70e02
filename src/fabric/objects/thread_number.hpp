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

}  // namespace sennit::fabric
