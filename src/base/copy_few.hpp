#pragma once

#include <cstring>

#include "sennit/buffers.hpp"

namespace sennit {

/// Copies at most `kMost` bytes, which is a power of two, without a call: by two moves of one size, which may overlap.
template <std::size_t kMost>
[[gnu::always_inline]] inline void copy_few(std::byte* to, ConstBytes from) {
  constexpr std::size_t kHalf = kMost / 2;
  if constexpr (kMost == 1) {
    if (!from.empty()) *to = from[0];
  } else if (from.size() < kHalf) {
    copy_few<kHalf>(to, from);
  } else {
    std::memcpy(to, from.data(), kHalf);
    std::memcpy(to + from.size() - kHalf, from.data() + from.size() - kHalf, kHalf);
  }
}

}  // namespace sennit
