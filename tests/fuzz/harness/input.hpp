#pragma once

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <vector>

#include "sennit/buffers.hpp"

namespace sennit::fuzz {

using Data = std::vector<std::byte>;

/// The fuzzer's bytes, read as a series of choices. Once they run out, every choice is 0.
class Input {
 public:
  Input(const std::uint8_t* data, std::size_t size) : rest_(std::as_bytes(std::span(data, size))) {}

  bool empty() const { return rest_.empty(); }

  /// As many as are left, up to `size`.
  ConstBytes bytes(std::size_t size) {
    const ConstBytes taken = rest_.first(std::min(size, rest_.size()));
    rest_ = rest_.subspan(taken.size());
    return taken;
  }
  template <class T = std::uint8_t>
  T get() {
    T value{};
    const ConstBytes taken = bytes(sizeof value);
    if (!taken.empty()) std::memcpy(&value, taken.data(), taken.size());
    return value;
  }
  /// `bound` is at most 256.
  unsigned below(unsigned bound) { return get() % bound; }
  bool flag() { return below(2) != 0; }

  /// Mostly small, and else near a power of two or just below 0, where the bugs are.
  std::uint64_t number() {
    const unsigned first = get();
    if (first < 192) return first;
    return first == 255 ? -std::uint64_t{get()} : (std::uint64_t{1} << (first - 191)) + get<std::int8_t>();
  }

 private:
  ConstBytes rest_;
};

inline void require(bool holds, const char* promise) {
  if (holds) return;
  std::fprintf(stderr, "broken: %s\n", promise);
  std::abort();
}

}  // namespace sennit::fuzz
