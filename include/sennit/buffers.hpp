#pragma once

#include <cstddef>
#include <ranges>
#include <span>
#include <type_traits>

#include "sennit/strides.hpp"

namespace sennit {

using Bytes = std::span<std::byte>;
using ConstBytes = std::span<const std::byte>;

/// A contiguous range of values that can be sent as bytes.
template <class Range>
concept PlainRange =
    std::ranges::contiguous_range<Range> && std::is_trivially_copyable_v<std::ranges::range_value_t<Range>>;

/// A temporary whose values are destroyed with it, at the end of the statement that posts the operation.
template <class Range>
concept OwningTemporary = PlainRange<Range> && !std::ranges::borrowed_range<Range> &&
                          !std::ranges::borrowed_range<std::ranges::range_value_t<Range>>;

/// A view of the memory of one operation: one range of plain values, a list of byte ranges (scatter-gather), or a
/// strided array. The memory must last until the operation completes; the list or strides only until the call returns.
/// So a temporary that owns its values, such as `std::vector<int>(n)`, is refused at compile time, while a temporary
/// span or list is fine.
template <class Byte>
class BufferList {
 public:
  using Piece = std::span<Byte>;
  using Pointer = std::conditional_t<std::is_const_v<Byte>, const void*, void*>;

  BufferList() = default;
  BufferList(Pointer data, std::size_t size_bytes) : only_(piece_of(data, size_bytes)) {}

  /// Views a vector, array, span or string: of plain values, or of `Piece`s.
  template <PlainRange Range>
  BufferList(Range&& range) {
    using Value = std::ranges::range_value_t<Range>;
    if constexpr (std::is_same_v<Value, Piece>) {
      list_ = range;
    } else {
      static_assert(!std::ranges::borrowed_range<Value>,
                    "this would send pointers: gather from a list of ConstBytes, and scatter to a list of Bytes");
      only_ = piece_of(std::ranges::data(range), std::ranges::size(range) * sizeof(Value));
    }
  }

  BufferList(Pointer first, const Strides& strides)
      : only_(piece_of(first, strides.run_bytes())), strides_(strides.levels().empty() ? nullptr : &strides) {}
  template <class T>
    requires std::is_convertible_v<T*, Pointer>
  BufferList(const Strided<T>& array) : BufferList(array.first, array.strides) {}

  template <OwningTemporary Range>
  BufferList(Range&&) = delete;  // It would be gone before the operation ends: name it, or set `.copy = true`.

  /// The byte ranges, in order. There is always at least one, though it may be empty. Of a strided array this is
  /// only the first run.
  std::span<const Piece> pieces() const { return list_.empty() ? std::span<const Piece>(&only_, 1) : list_; }

  /// Null unless this is a strided array of more than one run.
  const Strides* strides() const { return strides_; }

  std::size_t size_bytes() const {
    if (strides_ != nullptr) return strides_->size_bytes();
    std::size_t total = 0;
    for (const Piece& piece : pieces()) total += piece.size();
    return total;
  }

 private:
  static Piece piece_of(Pointer data, std::size_t size_bytes) { return {static_cast<Byte*>(data), size_bytes}; }

  Piece only_;
  std::span<const Piece> list_;
  const Strides* strides_ = nullptr;
};

using ConstIoVec = BufferList<const std::byte>;
using IoVec = BufferList<std::byte>;

/// The bytes of one plain value.
template <class T>
  requires std::is_trivially_copyable_v<T>
auto bytes_of(T& value) {
  if constexpr (std::is_const_v<T>) {
    return ConstBytes(std::as_bytes(std::span(&value, 1)));
  } else {
    return Bytes(std::as_writable_bytes(std::span(&value, 1)));
  }
}

template <class T>
void bytes_of(const T&&) = delete;  // The bytes of a temporary would be gone before the operation ends.

}  // namespace sennit
