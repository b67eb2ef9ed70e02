// The `Lanes` of algorithm.hpp for registers of 128 and 256 bits. `File` is any private type of the including file.
#pragma once

#include <immintrin.h>

#include "wire/aegis/algorithm.hpp"

namespace sennit::wire::aegis {

template <class File>
struct Xmm : OneLane<File> {
  SENNIT_AEGIS_TARGET static Block round(Block in, Block key) { return _mm_aesenc_si128(in, key); }
};

template <class File>
struct Ymm {
  using Vector = long long __attribute__((vector_size(32)));

  SENNIT_AEGIS_TARGET static Vector round(Vector in, Vector key) { return _mm256_aesenc_epi128(in, key); }
  SENNIT_AEGIS_TARGET static Vector spread(Block block) { return _mm256_broadcastsi128_si256(block); }
  SENNIT_AEGIS_TARGET static Vector join(const std::array<Block, 2>& blocks) {
    return _mm256_set_m128i(blocks[1], blocks[0]);
  }
  SENNIT_AEGIS_TARGET static void load(const Sources<2>& from, std::size_t offset, Vector& first, Vector& second) {
    first = join({sennit::load<Block>(from[0] + offset), sennit::load<Block>(from[1] + offset)});
    offset += sizeof(Block);
    second = join({sennit::load<Block>(from[0] + offset), sennit::load<Block>(from[1] + offset)});
  }
  SENNIT_AEGIS_TARGET static void store(std::byte* at, std::size_t stride, Vector first, Vector second) {
    // Bodies are not aligned, and a Zen 3 pays for each store that is not. So two whole ones beat four halves.
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(at),
                        _mm256_inserti128_si256(first, _mm256_castsi256_si128(second), 1));
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(at + stride), _mm256_permute2x128_si256(first, second, 0x31));
  }
};

}  // namespace sennit::wire::aegis
