#pragma once

#include <cstddef>
#include <memory>
#include <new>

namespace sennit {

inline constexpr std::align_val_t kPageAlignment{4096};

struct AlignedDelete {
  void operator()(std::byte* bytes) const { ::operator delete(bytes, kPageAlignment); }
};
using AlignedBytes = std::unique_ptr<std::byte[], AlignedDelete>;

/// Untouched memory that starts on a page, for buffers that are copied in whole cache lines.
inline AlignedBytes make_aligned_bytes(std::size_t size) {
  return AlignedBytes(static_cast<std::byte*>(::operator new(size, kPageAlignment)));
}

}  // namespace sennit
