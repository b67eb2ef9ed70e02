// Writing a payload past the caches, with non-temporal stores. An ordinary store must first take its cache line back
// from the last reader. Between cores on different dies that takes several times as long as writing to memory does.
// Between cores that share a cache it is quicker, and a virtual machine does not say which are which. So each session's
// sender times both kinds of store. See journal/far-cores.md.
#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <cstring>

#include "base/cache_line.hpp"
#include "providers/shm/timed_choice.hpp"
#include "sennit/buffers.hpp"

namespace sennit::shm {

enum class Stores : bool { cached, streaming };

/// The smallest payload that may be streamed. The stores of a smaller one are still queued when its copy seems to end.
inline constexpr std::size_t kLeastStreamed = 4 << 10;

/// Copies bytes to the start of a cache line. They become visible before any later store does, as with `memcpy`.
inline void copy_streaming(std::byte* to, ConstBytes from) {
  std::size_t at = 0;
#ifdef __SSE2__
  for (; at < from.size() / kCacheLine * kCacheLine; at += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(to + at), _mm_loadu_si128(reinterpret_cast<const __m128i*>(&from[at])));
  }
  _mm_sfence();
#endif
  std::memcpy(to + at, from.data() + at, from.size() - at);
}

class StoreSelector {
 public:
  Stores stores() const { return static_cast<Stores>(choice_.is_second()); }
  /// Records how long a copy by the present `stores` took. A streamed one counts a quarter more, since its reader
  /// must then fetch the bytes from memory.
  void observe(std::size_t bytes, Duration took) {
    choice_.observe(choice_.is_second(), bytes, stores() == Stores::streaming ? took * 5 / 4 : took);
  }

 private:
  TimedChoice choice_{false};
};

}  // namespace sennit::shm
