#ifdef __x86_64__
#define SENNIT_CRC_TARGET [[gnu::target("avx512f,avx512vl,vpclmulqdq,pclmul,sse4.2")]]
#include "wire/crc32c/folding.hpp"

namespace sennit::wire {
namespace {

struct FourLanes {
  static constexpr int kWordBytes = 0;

  SENNIT_CRC_TARGET static __m512i load(const void* from) { return _mm512_loadu_si512(from); }
  SENNIT_CRC_TARGET static void store(void* to, __m512i value) { _mm512_storeu_si512(to, value); }
  /// The sum of each lane's two halves, each times its factor.
  SENNIT_CRC_TARGET static __m512i multiply(__m512i value, long long low, long long high) {
    const __m512i factors = _mm512_set_epi64(high, low, high, low, high, low, high, low);
    return _mm512_clmulepi64_epi128(value, factors, 0x00) ^ _mm512_clmulepi64_epi128(value, factors, 0x11);
  }
  template <int Bytes>
  SENNIT_CRC_TARGET static __m512i shift_down(__m512i value) {
    return _mm512_maskz_alignr_epi64(0xff, value, value, Bytes / 8);
  }
};

}  // namespace

Crc32c Crc32c::with_avx512() { return Folding<FourLanes>::functions(); }

}  // namespace sennit::wire
#endif
