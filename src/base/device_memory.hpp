// Tells a GPU's memory from the host's, so that a call refuses a device pointer and does not crash on it.
//
// Only a CUDA driver that the program has loaded is asked, and none is ever loaded for it. A program may load one at
// any time, so the loader's list is looked at again whenever a buffer starts in a block of addresses that no buffer has
// lately started in. Until a driver is found, any other buffer costs one comparison. See journal/owned-regions.md.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "sennit/buffers.hpp"

namespace sennit {
namespace device_memory {

/// CUDA reserves addresses in whole, aligned blocks of this size, so that none is shared with the host.
inline constexpr std::uintptr_t kBlockBytes = 2 << 20;
/// The numbers of blocks that held a buffer while no driver was loaded, each at its own number modulo the size.
inline constinit std::array<std::atomic<std::uintptr_t>, 4096> host_blocks{};

bool look_up(const void* address);

}  // namespace device_memory

/// Whether the byte is in a GPU's memory. Pinned and managed memory are not, since the CPU can touch them.
inline bool is_device_memory(const void* address) {
  using namespace device_memory;
  const std::uintptr_t block = reinterpret_cast<std::uintptr_t>(address) / kBlockBytes;
  return host_blocks[block % host_blocks.size()].load(std::memory_order_relaxed) != block && look_up(address);
}

inline bool is_device_memory(ConstBytes range) { return !range.empty() && is_device_memory(range.data()); }

template <class Piece>
bool has_device_memory(std::span<const Piece> pieces) {
  return pieces.size() == 1 ? is_device_memory(pieces[0])
                            : std::ranges::any_of(pieces, [](ConstBytes piece) { return is_device_memory(piece); });
}

}  // namespace sennit
