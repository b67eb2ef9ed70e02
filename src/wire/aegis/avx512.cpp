#ifdef __x86_64__
#define SENNIT_AEGIS_TARGET [[gnu::target("aes,avx2,avx512f,avx512vl,vaes")]]
#include "wire/aegis/x86_lanes.hpp"

namespace sennit::wire {
namespace {

using aegis::Block;

struct Zmm {
  using Vector = long long __attribute__((vector_size(64)));
  using Half = aegis::Ymm<Zmm>;

  SENNIT_AEGIS_TARGET static Vector round(Vector in, Vector key) { return _mm512_aesenc_epi128(in, key); }
  SENNIT_AEGIS_TARGET static Vector spread(Block block) { return _mm512_maskz_broadcast_i32x4(0xffff, block); }
  SENNIT_AEGIS_TARGET static Vector join(const std::array<Block, 4>& blocks) {
    return join_halves(Half::join({blocks[0], blocks[1]}), Half::join({blocks[2], blocks[3]}));
  }
  SENNIT_AEGIS_TARGET static void load(const aegis::Sources<4>& from, std::size_t offset, Vector& first,
                                       Vector& second) {
    const Vector low = join_halves(load_half(from[0] + offset), load_half(from[1] + offset));
    const Vector high = join_halves(load_half(from[2] + offset), load_half(from[3] + offset));
    first = __builtin_shufflevector(low, high, 0, 1, 4, 5, 8, 9, 12, 13);
    second = __builtin_shufflevector(low, high, 2, 3, 6, 7, 10, 11, 14, 15);
  }
  SENNIT_AEGIS_TARGET static void store(std::byte* at, std::size_t stride, Vector first, Vector second) {
    store_halves(at, stride, __builtin_shufflevector(first, second, 0, 1, 8, 9, 2, 3, 10, 11));
    store_halves(at + 2 * stride, stride, __builtin_shufflevector(first, second, 4, 5, 12, 13, 6, 7, 14, 15));
  }

 private:
  SENNIT_AEGIS_TARGET static __m256i load_half(const std::byte* at) {
    return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(at));
  }
  SENNIT_AEGIS_TARGET static Vector join_halves(__m256i low, __m256i high) {
    return _mm512_maskz_inserti64x4(0xff, _mm512_castsi256_si512(low), high, 1);
  }
  SENNIT_AEGIS_TARGET static void store_halves(std::byte* at, std::size_t stride, Vector vector) {
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(at), _mm512_maskz_extracti64x4_epi64(0xff, vector, 0));
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(at + stride), _mm512_maskz_extracti64x4_epi64(0xff, vector, 1));
  }
};

}  // namespace

Aegis Aegis::with_avx512() {
  return aegis::Runs<Zmm, aegis::Ymm<Zmm>, aegis::Xmm<Zmm>>::functions("VAES with AVX-512");
}

}  // namespace sennit::wire
#endif
