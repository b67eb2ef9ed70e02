#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <memory>

#include "base/intrusive_list.hpp"
#include "messaging/memory/buffer.hpp"
#include "sennit/settings.hpp"

namespace sennit::messaging {

/// Lends contiguous blocks, in four sizes to each doubling, and keeps those that come back for the next borrower.
/// Borrowers enforce their own budgets. It never throws, and frees even what is still lent when it dies.
class BufferPool {
 public:
  static constexpr std::size_t kLargest = std::size_t{1} << 30;

  /// Spare blocks are freed as needed to keep them and the lent ones within `limit_bytes`.
  explicit BufferPool(std::size_t limit_bytes) : limit_bytes_(limit_bytes) {}
  BufferPool(const BufferPool&) = delete;
  BufferPool& operator=(const BufferPool&) = delete;
  ~BufferPool();

  /// The bytes that a block of `size` really takes, once it is rounded up to one of the pool's sizes.
  static constexpr std::size_t cost(std::size_t size) { return size == 0 ? 0 : class_size(class_of(size)); }

  /// Lends a block of `size` bytes, from 1 to `kLargest`. Returns null if memory has run out.
  std::byte* take(std::size_t size);
  void give_back(std::byte* block, std::size_t size);

  /// The bytes of all blocks that the pool has allocated, whether they are lent or spare.
  std::size_t held_bytes() const { return held_bytes_; }

  // Each of these fills in an empty buffer, or returns false if memory has run out.

  bool allocate(Buffer& buffer, std::size_t size);
  bool copy(Buffer& buffer, std::span<const ConstBytes> pieces, std::size_t size);
  template <class Byte>
  bool refer(Buffer& buffer, std::span<const std::span<Byte>> pieces) {
    if (pieces.size() != 1) return refer_to_list(buffer, pieces);
    buffer = {writable(pieces[0]).data(), pieces[0].size()};
    return true;
  }
  [[gnu::noinline]] bool copy(Buffer& buffer, const std::byte* first, const Strides& strides);
  [[gnu::noinline]] bool refer(Buffer& buffer, const std::byte* first, const Strides& strides);

  /// Makes `staging`, unless it is there. Returns false if memory has run out.
  bool prepare_staging();
  /// Null until it is first needed.
  Staging* staging() const { return staging_.get(); }

  void release(const Buffer& buffer) {
    if (buffer.copy) give_back(buffer.data, buffer.size);
    if (buffer.pieces != 0)
      give_back(buffer.data, buffer.is_strided() ? sizeof(StridedMemory) : buffer.pieces * sizeof(Bytes));
  }

 private:
  /// The header before each block's bytes. A spare block's first bytes point at the next spare one of its size.
  struct Block {
    ListHook<Block> hook;
  };

  static constexpr std::size_t kSmallest = 32;
  static constexpr std::size_t kClasses = 4 * std::countr_zero(kLargest / kSmallest) + 1;

  static constexpr std::size_t class_size(std::size_t index) { return (kSmallest / 4) * (4 + index % 4) << index / 4; }
  static constexpr std::size_t class_of(std::size_t size) {
    if (size <= kSmallest) return 0;
    const std::size_t doublings = std::bit_width((size - 1) / kSmallest) - 1;
    return 4 * doublings + ((size - 1) >> doublings) / (kSmallest / 4) - 3;
  }

  /// Casts const away, so that senders and receivers can share `Buffer`. A sender's bytes are still only read.
  static Bytes writable(ConstBytes piece) { return {const_cast<std::byte*>(piece.data()), piece.size()}; }
  template <class Byte>
  [[gnu::noinline]] bool refer_to_list(Buffer& buffer, std::span<const std::span<Byte>> pieces);
  std::byte* pop_spare(std::size_t index);
  [[gnu::noinline]] std::byte* make(std::size_t size);

  std::array<std::byte*, kClasses> spare_{};
  IntrusiveList<Block, &Block::hook> blocks_;
  std::size_t held_bytes_ = 0;
  std::size_t limit_bytes_;
  std::unique_ptr<Staging> staging_;
};

/// The most bytes of a message that travel before it is matched. They must fit one block of the pool.
inline std::uint64_t eager_bytes_in(const Settings& settings) {
  return std::min(settings.eager_bytes, BufferPool::kLargest);
}

template <class Byte>
bool BufferPool::refer_to_list(Buffer& buffer, std::span<const std::span<Byte>> pieces) {
  if (pieces.empty()) {
    buffer = {};
    return true;
  }
  std::byte* list = take(pieces.size() * sizeof(Bytes));
  if (list == nullptr) return false;
  buffer = {.data = list, .pieces = static_cast<std::uint8_t>(pieces.size())};
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    buffer.size += (new (list + i * sizeof(Bytes)) Bytes(writable(pieces[i])))->size();
  }
  return true;
}

}  // namespace sennit::messaging
