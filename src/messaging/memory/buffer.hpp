#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "base/assert.hpp"
#include "messaging/memory/staging.hpp"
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

/// The same for a strided array, whose pieces are its runs. `offset` must be within it.
[[gnu::noinline]] inline Bytes run_at(std::byte* first, const Strides& strides, std::uint64_t offset) {
  return {first + strides.offset_of(offset), strides.run_bytes() - offset % strides.run_bytes()};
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
  /// Values of `pieces` for a strided array, by whether its runs pass through `Staging`.
  static constexpr std::uint8_t kLongRuns = 254, kShortRuns = 255;

  /// The start of the bytes; or, if `pieces` is not 0, an owned array of that many `Bytes` or an owned `StridedMemory`.
  std::byte* data = nullptr;
  std::uint64_t size = 0;
  std::uint8_t pieces = 0;
  /// Whether `data` is the library's own copy, which goes back to the pool, and not the application's memory.
  bool copy = false;

  static Buffer of(StridedMemory& memory) {
    return {reinterpret_cast<std::byte*>(&memory), memory.strides.size_bytes(),
            Staging::is_needed_for(memory.strides) ? kShortRuns : kLongRuns};
  }

  /// The contiguous bytes from `offset`, which must be below `size`, to the end of the piece that contains it.
  Bytes at(std::uint64_t offset) const {
    if (pieces == 0) [[likely]] {
      return {data + offset, size - offset};
    }
    return is_strided() ? run_at(strided().first, strided().strides, offset)
                        : piece_at({reinterpret_cast<const Bytes*>(data), pieces}, offset);
  }

  bool is_strided() const { return pieces >= kLongRuns; }
  bool is_staged() const { return pieces == kShortRuns; }
  const StridedMemory& strided() const { return *reinterpret_cast<const StridedMemory*>(data); }

  /// The most bytes from `offset` that can be the payload of one record.
  std::size_t longest_payload(std::uint64_t offset) const {
    return is_staged() ? Staging::kOutBytes : at(offset).size();
  }
  /// That many bytes or fewer, in one piece. If the buffer `is_staged` they are a copy, which the next call overwrites.
  ConstBytes payload(std::uint64_t offset, std::size_t bytes) const {
    if (!is_staged()) [[likely]] {
      return at(offset).first(bytes);
    }
    const Bytes packed(strided().staging->out.data(), bytes);
    gather(offset, packed);
    return packed;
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
    if (is_strided()) return strided().strides.scatter(strided().first, offset, from);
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
    if (is_strided()) return strided().strides.gather(strided().first, offset, to);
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
