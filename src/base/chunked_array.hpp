#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

namespace sennit {

/// A sparse array whose elements start value-initialised and never move. Unlike a vector it never doubles, so its
/// memory is what its elements need.
template <class T, class Index = std::size_t>
class ChunkedArray {
 public:
  ChunkedArray() = default;
  ChunkedArray(ChunkedArray&& other) noexcept { *this = std::move(other); }
  ChunkedArray& operator=(ChunkedArray&& other) noexcept {
    chunks_ = std::exchange(other.chunks_, {});
    end_ = std::exchange(other.end_, 0);
    return *this;
  }
  ~ChunkedArray() = default;

  T& operator[](Index index) {
    T* element = find(index);
    return element ? *element : add_chunk_for(index);
  }

  /// The element, without allocating; or null if no element of its chunk has ever been touched.
  T* find(Index index) const {
    const auto at = static_cast<std::size_t>(index);
    return at < end_ && chunks_[at / kChunk] ? &(*chunks_[at / kChunk])[at % kChunk] : nullptr;
  }

  /// Value-initialises the element again, and frees its chunk if all there are so. No reference to those may be held.
  void reset(Index index) {
    T* element = find(index);
    if (element == nullptr) return;
    *element = {};
    auto& chunk = chunks_[static_cast<std::size_t>(index) / kChunk];
    if (std::ranges::all_of(*chunk, [](const T& each) { return each == T{}; })) chunk.reset();
  }

  /// Calls `visit(index, element)` for every element that `find` finds. For closing and reports, not for progress.
  template <class Visit>
  void for_each(Visit visit) const {
    for (std::size_t at = 0; at < end_; ++at) {
      if (T* element = find(static_cast<Index>(at))) visit(static_cast<Index>(at), *element);
    }
  }

 private:
  [[gnu::noinline]] T& add_chunk_for(Index index) {
    const std::size_t chunk = static_cast<std::size_t>(index) / kChunk;
    if (chunk >= chunks_.size()) chunks_.resize(chunk + 1);
    end_ = chunks_.size() * kChunk;
    chunks_[chunk] = std::make_unique<std::array<T, kChunk>>();
    return *find(index);
  }

  // A chunk has 24 bytes of overhead, so small elements come in larger ones.
  static constexpr std::size_t kChunk = sizeof(T) <= 8 ? 256 : 64;
  std::vector<std::unique_ptr<std::array<T, kChunk>>> chunks_;
  /// The index just past the last chunk. It is stored because every message makes a dozen look-ups.
  std::size_t end_ = 0;
};

}  // namespace sennit
