// The ways of computing CRC-32C. ISA-L's serves any processor. Those with wide carry-less multiplication use
// folding.hpp, which can copy the bytes in the same pass (journal/checksum.md).
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace sennit::wire {

/// One implementation of CRC-32C. Its functions take and return the CRC's raw state.
struct Crc32c {
  std::uint32_t (*sum)(std::uint32_t state, const std::byte* from, std::size_t size);
  /// Copies the bytes to `to` and sums them. The sum is that of the copy, even if the source is changing.
  std::uint32_t (*sum_and_copy)(std::uint32_t state, const std::byte* from, std::size_t size, std::byte* to);

  /// The implementations that this processor can run, fastest first.
  static std::span<const Crc32c> available();

  static Crc32c old();
 private:
  static Crc32c with_avx512();
  static Crc32c with_avx2();
};

}  // namespace sennit::wire
