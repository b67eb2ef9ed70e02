#ifdef __x86_64__
#include "wire/aes_gcm/kernel.hpp"

namespace sennit::wire {
namespace {

struct TwoLanes {
  using V = __m256i;

  SENNIT_GCM_TARGET static V broadcast(__m128i block) { return _mm256_broadcastsi128_si256(block); }
  SENNIT_GCM_TARGET static V in_first_lane(__m128i block) { return _mm256_zextsi128_si256(block); }
  SENNIT_GCM_TARGET static V counting_from_one() { return _mm256_set_epi64x(0, 2, 0, 1); }
  SENNIT_GCM_TARGET static __m128i sum(V v) { return _mm256_castsi256_si128(v) ^ _mm256_extracti128_si256(v, 1); }

  SENNIT_GCM_TARGET static V shuffle(V v, V order) { return _mm256_shuffle_epi8(v, order); }
  SENNIT_GCM_TARGET static V swap_halves(V v) { return _mm256_shuffle_epi32(v, 0x4e); }
  SENNIT_GCM_TARGET static V round(V v, V key) { return _mm256_aesenc_epi128(v, key); }
  SENNIT_GCM_TARGET static V last_round(V v, V key) { return _mm256_aesenclast_epi128(v, key); }
  template <int Halves>
  SENNIT_GCM_TARGET static V multiply(V a, V b) {
    return _mm256_clmulepi64_epi128(a, b, Halves);
  }

  SENNIT_GCM_TARGET static V load(const void* from) { return _mm256_loadu_si256(static_cast<const V*>(from)); }
  SENNIT_GCM_TARGET static void store(void* to, V v) { _mm256_storeu_si256(static_cast<V*>(to), v); }
  SENNIT_GCM_TARGET static V load_24(const std::byte* from) {
    const auto* blocks = reinterpret_cast<const __m128i*>(from);
    return _mm256_set_m128i(_mm_loadl_epi64(blocks + 1), _mm_loadu_si128(blocks));
  }

  // These deal with the first `size` bytes, and take the others as zeros.
  SENNIT_GCM_TARGET static V load_part(const void* from, std::size_t size) {
    if (size == sizeof(V)) return load(from);
    std::byte padded[sizeof(V)]{};
    std::memcpy(padded, from, size);
    return load(padded);
  }
  SENNIT_GCM_TARGET static V keep_part(V v, std::size_t size) {
    const V places = _mm256_set_epi64x(0x1f1e1d1c1b1a1918, 0x1716151413121110, 0x0f0e0d0c0b0a0908, 0x0706050403020100);
    return v & _mm256_cmpgt_epi8(_mm256_set1_epi8(static_cast<char>(size)), places);
  }
  SENNIT_GCM_TARGET static void store_part(void* to, V v, std::size_t size) {
    if (size == sizeof(V)) return store(to, v);
    std::memcpy(to, &v, size);
  }
};

}  // namespace

std::unique_ptr<AesGcm> AesGcm::make_avx2() { return std::make_unique<VectorGcm<TwoLanes>>(); }

}  // namespace sennit::wire
#endif
