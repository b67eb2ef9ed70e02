// Memory for tests to send.
#pragma once

#include <cstdint>
#include <vector>

#include "sennit/buffers.hpp"

namespace sennit::test {

/// Bytes that depend on the seed and on their place, so that any mix-up shows.
std::vector<std::byte> pattern(std::size_t size, std::uint64_t seed);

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
