#pragma once

#include <atomic>
#include <cstddef>
#include <cstring>

namespace sennit {

/// Copies into memory that its owner may be using, such as a region, and stores each byte exactly once. `memcpy` lets
/// its moves overlap, and the second store would undo what the owner has stored on seeing the first.
inline void copy_once(std::byte* to, const std::byte* from, std::size_t size) {
  constexpr std::size_t kLine = 64;
  const auto move = [&](std::size_t bytes) {
    std::memcpy(to, from, bytes);
    to += bytes;
    from += bytes;
    std::atomic_signal_fence(std::memory_order_seq_cst);  // Or the compiler joins the moves into one `memcpy`.
  };
  for (; size >= kLine; size -= kLine) move(kLine);
#pragma GCC unroll 6
  for (std::size_t bytes = kLine / 2; bytes != 0; bytes /= 2) {
    if ((size & bytes) != 0) move(bytes);
  }
}

}  // namespace sennit
