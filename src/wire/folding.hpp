// CRC-32C by 512-bit carry-less multiplication. ISA-L has this too, but cannot copy as it sums, and is slow to start
// (journal/checksum.md).
#pragma once

#include <cstddef>
#include <cstdint>

namespace sennit::wire::folding {

#ifdef __x86_64__
/// Whether this processor may call the others.
bool supported();
/// Both take and return the CRC's raw state.
std::uint32_t sum(std::uint32_t state, const std::byte* from, std::size_t size);
/// Reads each byte once, so the sum is that of the copy even if the source is changing.
std::uint32_t sum_and_copy(std::uint32_t state, const std::byte* from, std::size_t size, std::byte* to);
#endif

}  // namespace sennit::wire::folding
