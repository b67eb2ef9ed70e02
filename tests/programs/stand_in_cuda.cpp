// Stands in for libcuda.so.1 on machines without a GPU. It knows one range of addresses, which the test tells it of.
#include <cstdint>

namespace {

std::uint64_t begin = 0, end = 0;
bool is_managed = false;

}  // namespace

extern "C" [[gnu::visibility("default")]] void stand_in_allocation(void* start, std::uint64_t size, bool managed) {
  begin = reinterpret_cast<std::uint64_t>(start);
  end = begin + size;
  is_managed = managed;
}

// NOLINTNEXTLINE(readability-identifier-naming): the name is CUDA's.
extern "C" [[gnu::visibility("default")]] int cuPointerGetAttribute(void* value, int attribute, std::uint64_t address) {
  constexpr int kInvalidValue = 1, kMemoryType = 2, kDevice = 2;
  if (address < begin || address >= end) return kInvalidValue;
  *static_cast<unsigned*>(value) = attribute == kMemoryType ? kDevice : static_cast<unsigned>(is_managed);
  return 0;
}
