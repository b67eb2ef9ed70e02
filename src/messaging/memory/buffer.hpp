#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "base/assert.hpp"
#include "sennit/buffers.hpp"

namespace sennit::messaging {

/// The bytes from `offset` to the end of the piece that contains it, with the pieces taken end to end. Empty if
/// `offset` is beyond them.
inline Bytes piece_at(std::span<const Bytes> pieces, std::uint64_t offset) {
  for (const Bytes& piece : pieces) {
    if (offset < piece.size()) return piece.subspan(offset);
    offset -= piece.size();
  }
  return {};
}

/// `memcpy` that allows an empty, null source.
inline void copy_bytes(std::byte* to, ConstBytes from) {
  if (from.size() == sizeof(std::uint64_t)) {  // The commonest tiny size, without a call.
    std::memcpy(to, from.data(), sizeof(std::uint64_t));
  } else if (!from.empty()) {
    std::memcpy(to, from.data(), from.size());
  }
}

/// The memory of one operation, remembered beyond the posting call. What it owns comes from a `BufferPool`.
struct Buffer {
  /// The start of the bytes; or, if `pieces` is not 0, an owned array of that many `Bytes`.
  std::byte* data = nullptr;
  std::uint64_t size = 0;
  std::uint8_t pieces = 0;
  /// Whether `data` is the library's own copy, which goes back to the pool, and not the application's memory.
  bool copy = false;

  /// The contiguous bytes from `offset`, which must be below `size`, to the end of the piece that contains it.
  Bytes at(std::uint64_t offset) const {
    if (pieces == 0) [[likely]] {
      return {data + offset, size - offset};
    }
    return piece_at({reinterpret_cast<const Bytes*>(data), pieces}, offset);
  }

  void write(std::uint64_t offset, ConstBytes from) const {
    pieces == 0 ? copy_bytes(data + offset, from) : scatter(offset, from);
  }
  void read(std::uint64_t offset, Bytes to) const {
    pieces == 0 ? copy_bytes(to.data(), {data + offset, to.size()}) : gather(offset, to);
  }

 private:
  [[gnu::noinline]] void scatter(std::uint64_t offset, ConstBytes from) const {
    SENNIT_ASSERT(offset + from.size() <= size);
    while (!from.empty()) {
      const Bytes to = at(offset);
      const std::size_t count = std::min(to.size(), from.size());
      copy_bytes(to.data(), from.first(count));
      from = from.subspan(count);
      offset += count;
    }
  }

  [[gnu::noinline]] void gather(std::uint64_t offset, Bytes to) const {
    SENNIT_ASSERT(offset + to.size() <= size);
    while (!to.empty()) {
      const Bytes from = at(offset);
      const std::size_t count = std::min(to.size(), from.size());
      copy_bytes(to.data(), from.first(count));
      to = to.subspan(count);
      offset += count;
    }
  }
};

}  // namespace sennit::messaging
