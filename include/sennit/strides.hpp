// Memory that is not in one piece, such as a face of a grid.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <span>
#include <type_traits>

#include "sennit/export.hpp"
#include "sennit/limits.hpp"

namespace sennit {

struct Dimension {
  std::size_t count = 1;
  std::ptrdiff_t stride = 0;  ///< The distance from one element to the next. It may be negative.
};

/// Where the elements of an array lie, relative to its first. They travel end to end, with the last index running
/// fastest, and no byte between them is touched. Elements that follow each other in memory form a *run*.
class SENNIT_API Strides {
 public:
  /// Takes the dimensions outermost first, with strides in bytes. Throws `Error` if no process could hold the array, or
  /// if more than `Limits::dimensions` of them are left once those that continue each other are joined.
  Strides(std::size_t element_bytes, std::span<const Dimension> dimensions);
  /// The same, but it returns nothing where that throws.
  static std::optional<Strides> if_valid(std::size_t element_bytes, std::span<const Dimension> dimensions);
  /// As the constructor, with strides in elements.
  static Strides in_elements(std::size_t element_bytes, std::span<const Dimension> dimensions);

  std::size_t size_bytes() const { return size_bytes_; }
  std::size_t run_bytes() const { return run_bytes_; }
  /// How the runs repeat, innermost first, with strides in bytes. It is empty if there is only one run.
  std::span<const Dimension> levels() const { return {levels_.data(), level_count_}; }
  /// The offset of the lowest byte from the first element: 0, unless a stride is negative.
  std::ptrdiff_t lowest_offset() const { return lowest_offset_; }
  /// The bytes from the lowest to the highest, with the gaps.
  std::size_t extent_bytes() const { return extent_bytes_; }
  /// The offset from the first element of the byte that travels at this position.
  std::ptrdiff_t offset_of(std::size_t position) const;

  /// Copies the bytes that travel from `position` on out of the array. There must be as many as `to` holds.
  void gather(const void* first, std::size_t position, std::span<std::byte> to) const;
  /// Copies them into the array.
  void scatter(void* first, std::size_t position, std::span<const std::byte> from) const;

 private:
  Strides() = default;

  std::size_t size_bytes_ = 0, run_bytes_ = 0, extent_bytes_ = 0, level_count_ = 0;
  std::ptrdiff_t lowest_offset_ = 0;
  std::array<Dimension, Limits::dimensions> levels_{};
};

/// The strides of an array of `T`, from dimensions whose strides are in elements. In `float u[nz][ny][nx]`, a face of
/// one x has `strides_of<float>({{nz, ny * nx}, {ny, nx}})`.
template <class T>
Strides strides_of(std::initializer_list<Dimension> dimensions) {
  return Strides::in_elements(sizeof(T), dimensions);
}

/// An array to use as the buffer of an operation. This object need last only until the call returns.
template <class T>
  requires std::is_trivially_copyable_v<T>
struct Strided {
  T* first;
  Strides strides;
};

/// `strided(&u[0][0][x], {{nz, ny * nx}, {ny, nx}})`, with the dimensions as for `strides_of`.
template <class T>
Strided<T> strided(T* first, std::initializer_list<Dimension> dimensions) {
  return {first, strides_of<T>(dimensions)};
}

}  // namespace sennit
