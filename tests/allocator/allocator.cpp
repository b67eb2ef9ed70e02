#include "allocator/allocator.hpp"

#include <algorithm>
#include <cstdlib>
#include <new>

namespace {

constexpr std::align_val_t kUsual{alignof(std::max_align_t)};

void* or_throw(void* memory) { return memory != nullptr ? memory : throw std::bad_alloc(); }

}  // namespace

// Packet buffers and huge tables are aligned, and would pass by a replacement of the plain form alone.
void* operator new(std::size_t size, std::align_val_t alignment, const std::nothrow_t&) noexcept {
  if (sennit::test::refuses_allocation(size)) return nullptr;
  void* memory = nullptr;
  return posix_memalign(&memory, static_cast<std::size_t>(std::max(alignment, kUsual)), size) == 0 ? memory : nullptr;
}
void* operator new(std::size_t size, std::align_val_t alignment) {
  return or_throw(operator new(size, alignment, std::nothrow));
}
void* operator new(std::size_t size, const std::nothrow_t&) noexcept {
  return operator new(size, kUsual, std::nothrow);
}
void* operator new(std::size_t size) { return operator new(size, kUsual); }

void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t) noexcept { std::free(memory); }
void operator delete(void* memory, std::align_val_t) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t, std::align_val_t) noexcept { std::free(memory); }
