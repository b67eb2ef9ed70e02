#ifdef __x86_64__
#include "wire/crc32c/folding.hpp"

namespace sennit::wire {
namespace {

struct TwoLanes {
  static constexpr int kWordBytes = 32;  // See journal/clean-network.md.

  SENNIT_CRC_TARGET static __m256i load(const void* from) {
    return _mm256_loadu_si256(static_cast<const __m256i*>(from));
  }
  SENNIT_CRC_TARGET static void store(void* to, __m256i value) {
    _mm256_storeu_si256(static_cast<__m256i*>(to), value);
  }
  /// The sum of each lane's two halves, each times its factor.
  SENNIT_CRC_TARGET static __m256i multiply(__m256i value, long long low, long long high) {
    const __m256i factors = _mm256_set_epi64x(high, low, high, low);
    return _mm256_clmulepi64_epi128(value, factors, 0x00) ^ _mm256_clmulepi64_epi128(value, factors, 0x11);
  }
  template <int Bytes>
    requires(Bytes == 16)
  SENNIT_CRC_TARGET static __m256i shift_down(__m256i value) {
    return _mm256_permute4x64_epi64(value, 0x4e);
  }
};

struct OldLanes : TwoLanes { static constexpr int kWordBytes = 0; };
}  // namespace
Crc32c Crc32c::old() { return Folding<OldLanes>::functions(); }

Crc32c Crc32c::with_avx2() { return Folding<TwoLanes>::functions(); }

}  // namespace sennit::wire
#endif
