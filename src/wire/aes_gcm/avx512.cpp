#ifdef __x86_64__
#define SENNIT_GCM_TARGET [[gnu::target("avx512f,avx512bw,avx512vl,bmi2,vaes,vpclmulqdq,aes,pclmul")]]
#include "wire/aes_gcm/kernel.hpp"

namespace sennit::wire {
namespace {

/// The masked forms with every bit set are the plain instructions, without g++ 12's warning about their unused input.
struct FourLanes {
  using V = __m512i;

  SENNIT_GCM_TARGET static V broadcast(__m128i block) { return _mm512_maskz_broadcast_i32x4(0xffff, block); }
  SENNIT_GCM_TARGET static V in_first_lane(__m128i block) { return _mm512_zextsi128_si512(block); }
  SENNIT_GCM_TARGET static V counting_from_one() { return _mm512_set_epi64(0, 4, 0, 3, 0, 2, 0, 1); }
  SENNIT_GCM_TARGET static __m128i sum(V v) {
    const __m256i halves = _mm512_maskz_extracti64x4_epi64(0xf, v, 0) ^ _mm512_maskz_extracti64x4_epi64(0xf, v, 1);
    return _mm256_castsi256_si128(halves) ^ _mm256_extracti128_si256(halves, 1);
  }

  SENNIT_GCM_TARGET static V shuffle(V v, V order) { return _mm512_shuffle_epi8(v, order); }
  SENNIT_GCM_TARGET static V swap_halves(V v) { return _mm512_maskz_shuffle_epi32(0xffff, v, _MM_PERM_BADC); }
  SENNIT_GCM_TARGET static V round(V v, V key) { return _mm512_aesenc_epi128(v, key); }
  SENNIT_GCM_TARGET static V last_round(V v, V key) { return _mm512_aesenclast_epi128(v, key); }
  template <int Halves>
  SENNIT_GCM_TARGET static V multiply(V a, V b) {
    return _mm512_clmulepi64_epi128(a, b, Halves);
  }

  SENNIT_GCM_TARGET static V load(const void* from) { return _mm512_loadu_si512(from); }
  SENNIT_GCM_TARGET static void store(void* to, V v) { _mm512_storeu_si512(to, v); }
  SENNIT_GCM_TARGET static V load_24(const std::byte* from) { return load_part(from, 24); }

  // These deal with the first `size` bytes, and take the others as zeros.
  SENNIT_GCM_TARGET static __mmask64 mask(std::size_t size) { return _bzhi_u64(~0ULL, size); }
  SENNIT_GCM_TARGET static V load_part(const void* from, std::size_t size) {
    return _mm512_maskz_loadu_epi8(mask(size), from);
  }
  SENNIT_GCM_TARGET static V keep_part(V v, std::size_t size) { return _mm512_maskz_mov_epi8(mask(size), v); }
  SENNIT_GCM_TARGET static void store_part(void* to, V v, std::size_t size) {
    _mm512_mask_storeu_epi8(to, mask(size), v);
  }
};

}  // namespace

std::unique_ptr<AesGcm> AesGcm::make_avx512() { return std::make_unique<VectorGcm<FourLanes>>(); }

}  // namespace sennit::wire
#endif
