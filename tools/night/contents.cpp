// The contents are an arithmetic progression of 64-bit words, whose start and odd stride come from the key.
#include "night/contents.hpp"

#include <cstring>

#include "base/random.hpp"

// The loader resolves clones before the thread sanitizer is ready for them.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
#define SENNIT_VECTORISED __attribute__((target_clones("avx2", "default")))
#else
#define SENNIT_VECTORISED
#endif

namespace sennit::night {
namespace {

using Lanes = std::uint64_t __attribute__((vector_size(32)));

/// Two vectors of consecutive words: a cache line for each turn of the loops below.
struct Line {
  Lanes low, high;
  std::uint64_t advance;

  explicit Line(std::uint64_t key) {
    const std::uint64_t stride = mix(key) | 1;
    low = key + stride * Lanes{0, 1, 2, 3};
    high = low + 4 * stride;
    advance = 8 * stride;
  }

  void next() {
    low += advance;
    high += advance;
  }
};

constexpr std::size_t kLineBytes = 2 * sizeof(Lanes);

}  // namespace

SENNIT_VECTORISED void fill(Bytes buffer, std::uint64_t key) {
  Line line(key);
  std::byte* at = buffer.data();
  for (std::size_t lines = buffer.size() / kLineBytes; lines > 0; --lines, at += kLineBytes, line.next()) {
    std::memcpy(at, &line.low, sizeof(Lanes));
    std::memcpy(at + sizeof(Lanes), &line.high, sizeof(Lanes));
  }
  const Lanes tail[] = {line.low, line.high};
  std::memcpy(at, tail, buffer.size() % kLineBytes);
}

SENNIT_VECTORISED bool holds(ConstBytes buffer, std::uint64_t key) {
  Line line(key);
  Lanes differences{};
  const std::byte* at = buffer.data();
  for (std::size_t lines = buffer.size() / kLineBytes; lines > 0; --lines, at += kLineBytes, line.next()) {
    Lanes low, high;
    std::memcpy(&low, at, sizeof(Lanes));
    std::memcpy(&high, at + sizeof(Lanes), sizeof(Lanes));
    differences |= (low ^ line.low) | (high ^ line.high);
  }
  const Lanes tail[] = {line.low, line.high};
  return (differences[0] | differences[1] | differences[2] | differences[3]) == 0 &&
         std::memcmp(at, tail, buffer.size() % kLineBytes) == 0;
}

}  // namespace sennit::night
