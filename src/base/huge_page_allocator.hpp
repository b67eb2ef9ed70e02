#pragma once

#include <cstddef>
#include <vector>

namespace sennit {

void* allocate_preferring_huge_pages(std::size_t bytes);
void free_preferring_huge_pages(void* memory, std::size_t bytes);

/// For arrays that are used at random and may grow to many megabytes, where a miss in the TLB costs as much as the miss
/// in the cache. Small arrays are allocated as usual.
template <class T>
struct HugePageAllocator {
  using value_type = T;

  T* allocate(std::size_t count) { return static_cast<T*>(allocate_preferring_huge_pages(count * sizeof(T))); }
  void deallocate(T* memory, std::size_t count) { free_preferring_huge_pages(memory, count * sizeof(T)); }
  bool operator==(const HugePageAllocator&) const = default;
};

template <class T>
using HugeVector = std::vector<T, HugePageAllocator<T>>;

}  // namespace sennit
