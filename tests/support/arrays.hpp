// Strided arrays for tests, with a model that walks them byte by byte.
#pragma once

#include <algorithm>
#include <vector>

#include "support/memory.hpp"

namespace sennit::test {

/// An array, and the patterned memory that it lies in. That is just long enough, so a sanitizer sees any step beyond.
struct StridedArray {
  StridedArray(std::size_t element_bytes, const std::vector<Dimension>& dimensions, std::uint64_t seed)
      : strides(element_bytes, dimensions) {
    std::vector<std::ptrdiff_t> starts{0};
    for (const auto [count, stride] : dimensions) {
      std::vector<std::ptrdiff_t> inner;
      for (const std::ptrdiff_t start : starts) {
        for (std::ptrdiff_t i = 0; i < static_cast<std::ptrdiff_t>(count); ++i) inner.push_back(start + i * stride);
      }
      starts.swap(inner);
    }
    if (starts.empty()) return;
    first_at = -std::ranges::min(starts);
    memory = pattern(first_at + std::ranges::max(starts) + element_bytes, seed);
    for (const std::ptrdiff_t start : starts) {
      for (std::size_t byte = 0; byte < element_bytes; ++byte) places.push_back(first_at + start + byte);
    }
  }

  std::byte* first() { return memory.data() + first_at; }
  template <class List = IoVec>
  List view() {
    return {first(), strides};
  }
  Buffer packed() const {
    Buffer bytes;
    for (const std::size_t place : places) bytes.push_back(memory[place]);
    return bytes;
  }
  /// What the memory would hold, gaps and all, once these leading bytes had been stored in the array.
  Buffer memory_with(ConstBytes bytes) const {
    Buffer changed = memory;
    for (std::size_t i = 0; i < bytes.size(); ++i) changed[places[i]] = bytes[i];
    return changed;
  }

  Strides strides;
  Buffer memory;
  std::size_t first_at = 0;
  std::vector<std::size_t> places;  ///< Where in `memory` each byte lies, in the order in which they travel.
};

}  // namespace sennit::test
