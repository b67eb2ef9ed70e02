#pragma once

#include <algorithm>
#include <cstdint>

#include "base/cache_line.hpp"
#include "sennit/buffers.hpp"

namespace sennit {

/// Starts to fetch a cache line. Any address will do, even null.
inline void prefetch(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");  // Else g++ takes a function that only prefetches for one without effect, and drops its calls.
}

/// The address so many bytes further on, which need lie in no object, and so is only good for prefetching.
inline const std::byte* offset_address(const std::byte* start, std::size_t bytes) {
  return reinterpret_cast<const std::byte*>(reinterpret_cast<std::uintptr_t>(start) + bytes);
}

/// Starts to take a cache line away from other cores, so that a store to it will not stall. Any address will do.
[[gnu::always_inline]] inline void prefetch_for_write(const void* address) {
#ifdef __x86_64__
  asm volatile("prefetchw (%0)" : : "r"(address));  // The built-in asks only to read, unless the target is raised.
#else
  __builtin_prefetch(address, 1);
#endif
}

/// How many bytes ahead to prefetch: a page, since the processor's own prefetcher stops at each page's end
/// (journal/kernel-udp.md).
inline constexpr std::size_t kPrefetchDistance = 4096;

/// Prefetches the line one page after `at`, even beyond the buffer's end. It is always inlined, or g++ would drop its
/// calls.
[[gnu::always_inline]] inline void prefetch_next_page(const std::byte* at) {
  __builtin_prefetch(offset_address(at, kPrefetchDistance), 0, 2);
}

/// For a walk through `buffer` that is about to write `step` bytes at `offset`: takes as many lines for writing, a page
/// further on, and at the start also the first page's. See journal/short-path-udp.md.
[[gnu::always_inline]] inline void prefetch_for_writing_ahead(Bytes buffer, std::size_t offset, std::size_t step) {
  const std::size_t end = std::min(buffer.size(), offset + kPrefetchDistance + step);
  for (std::size_t at = offset == 0 ? 0 : offset + kPrefetchDistance; at < end; at += kCacheLine)
    prefetch_for_write(buffer.data() + at);
}

}  // namespace sennit
