// CRC-64/XZ, the checksum of a copy.
#pragma once

#include <cstdint>

#include "sennit/buffers.hpp"

namespace sennit::checkpoint {

/// The checksum of some bytes and then these, from that of the former. No bytes have the checksum 0.
std::uint64_t extend_checksum(std::uint64_t checksum, ConstBytes bytes);
/// The same, from the checksums of both. ISA-L has no such call; the method is that of zlib's `crc32_combine`.
std::uint64_t join_checksums(std::uint64_t first, std::uint64_t second, std::uint64_t second_bytes);

}  // namespace sennit::checkpoint
