#pragma once

#include <new>

namespace sennit {

/// Runs `work`, and returns false if it ran out of memory.
template <class Work>
bool try_allocating(Work work) {
  try {
    work();
    return true;
  } catch (const std::bad_alloc&) {
    return false;
  }
}

}  // namespace sennit
