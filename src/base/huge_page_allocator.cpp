#include "base/huge_page_allocator.hpp"

#include <sys/mman.h>

#include <new>

namespace sennit {
namespace {

constexpr std::size_t kHugePage = 2 << 20;

}  // namespace

void* allocate_preferring_huge_pages(std::size_t bytes) {
  if (bytes < kHugePage) return ::operator new(bytes);
  void* memory = ::operator new(bytes, std::align_val_t{kHugePage});
  ::madvise(memory, bytes - bytes % kHugePage, MADV_HUGEPAGE);  // Only a hint.
  return memory;
}

void free_preferring_huge_pages(void* memory, std::size_t bytes) {
  // Not a conditional expression: clang 19 compiles that one to call both.
  if (bytes < kHugePage) return ::operator delete(memory);
  ::operator delete(memory, std::align_val_t{kHugePage});
}

}  // namespace sennit
