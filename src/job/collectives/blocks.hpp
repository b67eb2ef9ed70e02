#pragma once

#include <algorithm>
#include <span>
#include <vector>

namespace sennit::collectives {

/// How an array is cut into consecutive blocks, one for each rank or position. All sizes are in bytes.
class Blocks {
 public:
  Blocks() = default;

  static Blocks even(std::size_t count, std::size_t block_bytes) { return {0, count, block_bytes}; }
  /// Makes blocks that are all empty, except the one at `index`.
  static Blocks only(std::size_t index, std::size_t bytes) { return {index, 1, bytes}; }
  /// Makes `count` blocks, of which block i has `size_of(i)` bytes.
  template <class Function>
  static Blocks uneven(std::size_t count, Function size_of) {
    Blocks blocks;
    blocks.offsets_.resize(count + 1);
    for (std::size_t i = 0; i < count; ++i) blocks.offsets_[i + 1] = blocks.offsets_[i] + size_of(i);
    return blocks;
  }

  bool is_even() const { return offsets_.empty(); }
  std::size_t total() const { return is_even() ? count_ * each_ : offsets_.back(); }
  std::size_t offset(std::size_t index) const {
    return is_even() ? (std::clamp(index, first_, first_ + count_) - first_) * each_ : offsets_[index];
  }
  std::size_t size(std::size_t index) const { return offset(index + 1) - offset(index); }
  /// The index of the block that holds the byte at this offset.
  std::size_t index_at(std::size_t byte) const {
    return is_even() ? first_ + byte / each_ : std::ranges::upper_bound(offsets_, byte) - offsets_.begin() - 1;
  }

  /// The bytes of the blocks from `begin` up to `end`, in an array that starts with block `base`.
  template <class Byte>
  std::span<Byte> range(std::span<Byte> array, std::size_t begin, std::size_t end, std::size_t base = 0) const {
    return array.subspan(offset(begin) - offset(base), offset(end) - offset(begin));
  }
  template <class Byte>
  std::span<Byte> block(std::span<Byte> array, std::size_t index) const {
    return range(array, index, index + 1);
  }

 private:
  Blocks(std::size_t first, std::size_t count, std::size_t each) : first_(first), count_(count), each_(each) {}

  /// If `offsets_` is empty, the `count_` blocks from index `first_` on have `each_` bytes, and all others none.
  std::size_t first_ = 0, count_ = 0, each_ = 0;
  std::vector<std::size_t> offsets_;
};

}  // namespace sennit::collectives
