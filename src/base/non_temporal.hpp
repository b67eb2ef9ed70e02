// Writing around the cache, for bytes that another core or a device will read next. An ordinary store must first fetch
// its line from whoever read it last, which between two dies takes longer than the copy (journal/bulk.md).
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/cache_line.hpp"

#ifdef __x86_64__
#include <emmintrin.h>
#endif

namespace sennit {

inline std::size_t bytes_to_next_line(const std::byte* at) {
  return -reinterpret_cast<std::uintptr_t>(at) % kCacheLine;
}

/// Makes all non-temporal stores until now visible before any later store.
inline void finish_streaming() {
#ifdef __x86_64__
  _mm_sfence();
#endif
}

}  // namespace sennit
