#pragma once

#include <algorithm>

#include "base/cache_line.hpp"
#include "sennit/buffers.hpp"

namespace sennit {

/// Starts to fetch a cache line. Any address will do, even null.
inline void prefetch(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");  // Else g++ takes a function that only prefetches for one without effect, and drops its calls.
}

/// For a walk through `rest` that is about to use its first `step` bytes: asks the cache for as many, a page further
/// on. The processor's own prefetcher stops at each page's end, which is every third packet (journal/kernel-udp.md).
/// It is always inlined, or g++ would drop its calls as above.
[[gnu::always_inline]] inline void prefetch_ahead(ConstBytes rest, std::size_t step) {
  constexpr std::size_t kDistance = 4096;
  const std::size_t end = std::min(rest.size(), kDistance + step);
  for (std::size_t at = kDistance; at < end; at += kCacheLine) __builtin_prefetch(rest.data() + at, 0, 2);
}

}  // namespace sennit
