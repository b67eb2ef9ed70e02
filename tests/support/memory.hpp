// Memory for tests to send, to share and to weigh.
#pragma once

#include <cstdint>
#include <vector>

#include "sennit/buffers.hpp"

namespace sennit::test {

using Buffer = std::vector<std::byte>;

/// Bytes that depend on the seed and on their place, so that any mix-up shows.
Buffer pattern(std::size_t size, std::uint64_t seed);

/// The bytes of one endless stream from this position on: as many as asked for, but at most `kLongestStreamPiece`.
ConstBytes stream_bytes(std::uint64_t position, std::size_t size);
inline constexpr std::size_t kLongestStreamPiece = 1 << 20;

/// What this process holds of the heap. A sanitizer's allocator makes it 0.
std::ptrdiff_t heap_bytes();

/// Gives this process and its later children an empty /dev/shm of one page, with these flags of `mount`. It takes root.
bool use_tiny_dev_shm(unsigned long flags = 0);

/// Zeroed memory that a test shares with the children that it forks later.
class Mapping {
 public:
  explicit Mapping(std::size_t size);
  /// A range of any size that takes little memory: between its two ends, a few pages are mapped again and again.
  static Mapping vast(std::size_t size);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  Bytes bytes() const { return bytes_; }

  static constexpr std::size_t kVastEnd = 1 << 20;
  static constexpr std::size_t kVastPeriod = 3 << 20;  ///< It does not divide 2^32, so an offset that wraps shows.

 private:
  Mapping(std::size_t size, std::size_t period);

  Bytes bytes_;
};

}  // namespace sennit::test
