#pragma once

#include <array>
#include <cstddef>

#include "base/cache_line.hpp"
#include "sennit/strides.hpp"

namespace sennit::messaging {

/// Transports move only contiguous bytes. So short runs, and what is to be accumulated, pass through these blocks,
/// which stay in the processor's cache. All peers share them, since nothing is left there once a transport has
/// returned. See journal/strides.md.
struct Staging {
  static constexpr std::size_t kOutBytes = 64 << 10, kInBytes = 16 << 10;
  /// A run of this length is worth a record of its own, and moves in place.
  static constexpr std::size_t kLongRunBytes = 4 << 10;

  static bool is_needed_for(const Strides& strides) { return strides.run_bytes() < kLongRunBytes; }

  alignas(kCacheLine) std::array<std::byte, kOutBytes> out;  ///< Its payloads are `OutRecord::changing`.
  std::array<std::byte, kInBytes> in;
};

/// A strided array, remembered beyond the call that named it.
struct StridedMemory {
  std::byte* first;
  Strides strides;
  Staging* staging;
};

}  // namespace sennit::messaging
