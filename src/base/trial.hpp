// A trial's switches. All processes of a machine throw them together, at random, in each slot of time.
#pragma once
#include <unistd.h>
#include <emmintrin.h>
#include <cstddef>
#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include "sennit/time.hpp"
namespace sennit::trial {
inline unsigned env(const char* name, unsigned otherwise = 0) { const char* v = getenv(name); return v ? strtoul(v, nullptr, 0) : otherwise; }
inline const unsigned varied = env("X_VARY"), fixed = env("X_ON"), shift = env("X_SHIFT", 24);
alignas(128) inline std::atomic<bool> go; alignas(128) inline bool wants_go, quiet; inline thread_local bool is_helper;
inline unsigned bits = fixed;
inline std::uint64_t slot = 0, posts = 0;
struct Log {
  std::uint64_t rows[1 << 14][3]; int size;
  ~Log() {
    if (size < 3 || !getenv("X_LOG")) return;
    FILE* f = fopen(getenv("X_LOG"), "a");
    setvbuf(f, nullptr, _IOLBF, 0);
    for (int i = 0; i < size; ++i) fprintf(f, "%lu %lu %lu\n", rows[i][0], rows[i][1], rows[i][2]);
    fclose(f);
  }
};
inline Log log;
inline unsigned bits_at(std::uint64_t s) { std::uint64_t h = s * 0x9e3779b97f4a7c15; h ^= h >> 31; h *= 0xbf58476d1ce4e5b9; h ^= h >> 29; h *= 0x94d049bb133111eb; return fixed | (varied & (h >> 32)); }
inline void tick(Time now) {
  const std::uint64_t s = now.time_since_epoch().count() >> shift;
  if (s <= slot) return;
  if (posts != 0 && log.size < 1 << 14) { auto& r = log.rows[log.size++]; r[0] = slot, r[1] = bits, r[2] = posts; }
  posts = 0, slot = s;
  std::uint64_t h = s * 0x9e3779b97f4a7c15; h ^= h >> 31; h *= 0xbf58476d1ce4e5b9; h ^= h >> 29; h *= 0x94d049bb133111eb;
  bits = fixed | (varied & (h >> 32));
}
inline void stream(std::byte* to, const std::byte* from, std::size_t size) {
  std::size_t at = 0;
  const auto line = [](std::byte* t, const std::byte* f) { for (int i = 0; i < 64; i += 16) _mm_stream_si128((__m128i*)(t + i), _mm_loadu_si128((const __m128i*)(f + i))); };
  for (; at + 64 <= size; at += 64) line(to + at, from + at);
  if (at < size) { std::byte last[64]{}; __builtin_memcpy(last, from + at, size - at); line(to + at, last); }
  _mm_sfence();
}
inline bool on(int bit) { return bits >> bit & 1; }
}
