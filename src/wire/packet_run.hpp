#pragma once

#include <cstddef>

#include "sennit/buffers.hpp"

namespace sennit::wire {

/// Packets of one size, at equal distances.
struct PacketRun {
  std::byte* first = nullptr;
  std::size_t packet_bytes = 0;  ///< The size of each, with its header and trailer.
  std::size_t count = 1;
  std::size_t stride = packet_bytes;
  /// Memory that is wanted next, if any is known. Opening leaves the memory bus idle, so it prefetches as many bytes
  /// from here as the bodies have. Any address will do.
  const std::byte* ahead = nullptr;

  Bytes operator[](std::size_t index) const { return {first + index * stride, packet_bytes}; }
};

}  // namespace sennit::wire
