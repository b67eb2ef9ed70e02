// Writing to memory that another core has just read. Each such cache line must first be taken back from that core, and
// stores wait for that one after another. A prefetch for write lets the waits overlap. See journal/shm-rings.md.
#pragma once

#include <cstring>

#include "base/prefetch.hpp"
#include "providers/shm/layout.hpp"
#include "sennit/buffers.hpp"

namespace sennit::shm {

/// Copies bytes, and prefetches the destination for writing, including the lines that follow it, for the next copy.
inline void copy_with_prefetch(std::byte* to, ConstBytes from) {
  constexpr std::size_t kAhead = 1024;
  std::size_t at = 0;
  for (; at + kCacheLine <= from.size(); at += kCacheLine) {
    prefetch_for_write(to + at + kAhead);
    std::memcpy(to + at, from.data() + at, kCacheLine);
  }
  if (at < from.size()) std::memcpy(to + at, from.data() + at, from.size() - at);
}

}  // namespace sennit::shm
