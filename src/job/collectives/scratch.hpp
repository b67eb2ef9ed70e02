// Working memory for the algorithms. Blocks are kept for the next call, because fresh pages from the system cost more
// to fault in than it costs to fill them.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "sennit/buffers.hpp"

namespace sennit::collectives {

class ScratchPool {
 public:
  /// The alignment of every block: enough for any element type that a vector instruction loads.
  static constexpr std::align_val_t kAlignment{64};

  struct Release {
    void operator()(std::byte* bytes) const { ::operator delete(bytes, kAlignment); }
  };
  struct Block {
    std::unique_ptr<std::byte, Release> bytes;
    std::size_t capacity = 0;
  };

  Block take(std::size_t size_bytes);
  /// Keeps the block if there is room, and frees it otherwise.
  void give_back(Block block) noexcept;

 private:
  static constexpr std::size_t kLeastBlockBytes = 256, kLargestKeptBytes = 16 << 20, kMostKeptBytes = 32 << 20;

  std::array<std::vector<Block>, 25> kept_;  ///< The free blocks, indexed by the base-2 logarithm of their capacity.
  std::size_t kept_bytes_ = 0;
};

}  // namespace sennit::collectives
